package replica_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

// The leader has read its clock, and is paused, too briefly to lose the lead, before it reads its sockets.
func TestAPauseInTheMiddleOfATurnDoesNotPutTheTimeAhead(t *testing.T) {
	c := newCell(t)
	leader := c.replicas[1].Status().Leader
	e := c.replicas[leader].Engine()
	ahead := func() time.Duration { return time.UnixMilli(e.NowMS()).Sub(time.Unix(1_800_000_000, 0).Add(c.now)) }
	for end := c.now + 100*time.Millisecond; c.now < end; c.now += 10 * time.Millisecond {
		for id := uint64(1); id <= replica.Size; id++ {
			if id != leader {
				c.step(id)
			}
		}
	}
	c.step(leader)
	for range 20 {
		if c.run(10 * time.Millisecond); ahead() > 0 {
			t.Fatalf("the cell is %v ahead", ahead())
		}
	}
}
