//go:build !portable

package replicad

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeSuspended returns how long the machine has been suspended since it booted. A delay
// between its two readings makes the answer too short, and never too long.
func timeSuspended() time.Duration {
	var sinceBoot, awake unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		return 0
	}
	return time.Duration(sinceBoot.Nano() - awake.Nano())
}
