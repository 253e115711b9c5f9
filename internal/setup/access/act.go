package access

import (
	"cmp"
	"os"
	"os/user"
	"strconv"
	"time"

	"larchfield.example/unidose/internal/core/wire"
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

func (a *Act) signoff() *wire.Signoff {
	if a == nil {
		return nil
	}
	return &wire.Signoff{By: a.By, AtMs: a.At.UnixMilli()}
}

func actOf(signoff *wire.Signoff) Act {
	return Act{By: signoff.GetBy(), At: time.UnixMilli(signoff.GetAtMs()).UTC()}
}
