package access

import (
	"cmp"
	"os"
	"os/user"
	"strconv"
	"time"
)

// Act says who changed a deployment's files, and when.
type Act struct {
	By string    `toml:"by" json:"by"`
	At time.Time `toml:"at" json:"at"`
}

// ActNow names the person who runs this process, as the machine knows them.
func ActNow() Act {
	name := strconv.Itoa(os.Getuid())
	if current, err := user.Current(); err == nil {
		name = current.Username
	}
	host, _ := os.Hostname()
	return Act{By: cmp.Or(os.Getenv("SUDO_USER"), name) + "@" + host, At: time.Now().UTC().Truncate(time.Second)}
}
