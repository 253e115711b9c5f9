//go:build !linux || portable

package loop

// The build tag portable selects this fallback, and the others, on Linux too, so that they are run and
// not only compiled. It gains a deployment nothing, and its cost was not measured. It is off because
// Linux has the calls that the fallbacks stand in for. Turn it on only to test them, as .ci/run does.
// See journal/macos.md.

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// openBell returns the two ends of a pipe. It never fills, since the loop is rung at
// most once each time that it sleeps, and reads one ring each time that it finds any.
func openBell() (heard, rung *os.File, err error) { return os.Pipe() }

func awaitRing(heard *os.File) error {
	var rings [8]byte
	_, err := heard.Read(rings[:])
	return err
}

// poll waits for whole milliseconds.
func poll(polled []unix.PollFd, patience time.Duration) error {
	_, err := unix.Poll(polled, int((patience + time.Millisecond - 1).Milliseconds()))
	return err
}
