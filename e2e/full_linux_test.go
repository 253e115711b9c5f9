package e2e

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestALeaderWhoseDiskTakesNoMoreStopsAndSaysWhy(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	leader := c.byRank()[0]
	// The limit leaves room for its last words, which go to a file too.
	const limitBytes = 32 << 10
	must(t, unix.Prlimit(c.PID(leader), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}, nil))
	c.awaitRefusal(leader, "the disk failed", "file too large")
	traffic.awaitAcknowledged()

	c.restart(leader)
	traffic.finish()
	c.proveWhole(leader)
}
