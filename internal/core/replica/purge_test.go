package replica_test

import (
	"testing"
	"time"
)

func TestAQuietCellDropsItsEntriesWithinHalfARetention(t *testing.T) {
	c := newCell(t)
	last := c.heads[1].LastIndex
	c.run(5 * time.Second)
	for id, head := range c.heads[1:] {
		if head.BaseIndex < last {
			t.Errorf("replica %d still has entries %d to %d", id+1, head.BaseIndex+1, last)
		}
	}
	if len(c.snapshots) > 0 {
		t.Errorf("that cost %d snapshots", len(c.snapshots))
	}
}

func TestAPurgeKeepsTheEntriesThatAPeerWouldNeedAfterARestart(t *testing.T) {
	c := newCell(t)
	c.noCheckpoints[5] = true
	needed := c.heads[5].LastIndex
	c.run(10 * time.Second)
	if base := c.heads[1].BaseIndex; base > needed {
		t.Errorf("the log begins after entry %d, though a peer has saved none after %d", base, needed)
	}
}
