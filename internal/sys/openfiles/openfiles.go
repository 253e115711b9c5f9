// Package openfiles tells how many files a process may have open.
package openfiles

import (
	"math"
	"syscall"
)

// Limit returns the soft limit, which Go has raised as far as it may.
func Limit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for a bad resource or address.
	return int(min(limit.Cur, math.MaxInt32))
}
