//go:build !portable

package replicad

import (
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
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

// machineUptime names this boot of the machine and says how long it has lasted, or returns zeros.
func machineUptime() (boot uint64, uptime time.Duration) {
	var sinceBoot unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(id) == 0 || unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot) != nil {
		return 0, 0
	}
	return xxhash.Sum64(id), time.Duration(sinceBoot.Nano())
}
