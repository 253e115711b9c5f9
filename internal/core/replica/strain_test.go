package replica_test

import (
	"testing"
	"time"
)

func TestTheBeatStretchesWhileEntriesQueueAndNotForOneStall(t *testing.T) {
	c := newCell(t)
	leader := c.replicas[1].Status().Leader
	entriesIn := func(stalls int, stall, gap time.Duration) uint64 {
		before := c.heads[leader].LastIndex
		for range stalls {
			c.enginesStall = true
			c.keepBusy(leader, stall)
			c.enginesStall = false
			c.keepBusy(leader, gap)
		}
		return c.heads[leader].LastIndex - before
	}
	const ms = time.Millisecond
	entriesIn(1, 0, 200*ms)
	calm := entriesIn(1, 0, 200*ms)
	if got := entriesIn(1, 50*ms, 150*ms); got < calm*9/10 {
		t.Errorf("with one stall it made %d entries, and %d with none", got, calm)
	}
	entriesIn(20, 19*ms, ms)
	if got := entriesIn(10, 19*ms, ms); got > calm/2 {
		t.Errorf("with a slow engine it made %d entries, and %d with a quick one", got, calm)
	}
	if got := entriesIn(1, 0, 200*ms); got < calm*9/10 {
		t.Errorf("afterwards it made %d entries, and %d before", got, calm)
	}
}
