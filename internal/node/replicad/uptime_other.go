//go:build !linux || portable

package replicad

import "time"

// timeSuspended can't tell here, so a suspension looks like a jump of the wall clock.
func timeSuspended() time.Duration { return 0 }

// machineUptime can't tell here either, so every restart counts as a reboot.
func machineUptime() (boot uint64, uptime time.Duration) { return 0, 0 }
