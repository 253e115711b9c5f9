package pace

import (
	"os"
	"strconv"
	"time"
)

func Knob(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}
func US(n string, d int) time.Duration { return time.Duration(Knob(n, d)) * time.Microsecond }
