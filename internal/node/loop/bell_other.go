//go:build !linux || portable

package loop

import "os"

// openBell returns the two ends of a pipe. It never fills, since the loop is rung at
// most once each time that it sleeps, and reads one ring each time that it finds any.
func openBell() (heard, rung *os.File, err error) { return os.Pipe() }
