//go:build !linux || portable

package replicad

// The build tag portable selects this fallback on Linux too. internal/node/loop/bell_other.go says why
// and when to use it, from journal/macos.md.

import "time"

// timeSuspended can't tell here, so a suspension looks like a jump of the wall clock.
func timeSuspended() time.Duration { return 0 }

// machineUptime can't tell here either, so every restart counts as a reboot.
func machineUptime() (boot uint64, uptime time.Duration) { return 0, 0 }
