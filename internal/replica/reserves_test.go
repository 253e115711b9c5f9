package replica_test

import (
	"slices"
	"testing"
	"time"

	"unidose/internal/engine"
	"unidose/internal/replica"
)

// busyCell has two followers that are near the leader, and two that are far.
func busyCell(t *testing.T) (c *cell, leader uint64, near, far []uint64) {
	c = newCell(t)
	for id := uint64(1); id <= replica.Size; id++ {
		switch {
		case c.replicas[id].Status().Role == replica.Leader:
			leader = id
		case len(near) < 2:
			near, c.delay[id] = append(near, id), 3*time.Millisecond
		default:
			far, c.delay[id] = append(far, id), 6*time.Millisecond
		}
	}
	c.readAt(leader, time.Second)
	return c, leader, near, far
}

// readAt submits a read every millisecond, and returns the longest gap between answers.
func (c *cell) readAt(id uint64, d time.Duration) (longest time.Duration) {
	answeredAt := c.now
	for end := c.now + d; c.now < end; c.now += time.Millisecond {
		c.replicas[id].Submit(&replica.Request{Group: "h1", Read: func(*engine.Engine, uint64) bool { return true }})
		for other := uint64(1); other <= replica.Size; other++ {
			if c.stopped[other] == nil && slices.ContainsFunc(c.step(other), func(a replica.Answer) bool { return !a.Unavailable }) {
				answeredAt = c.now
			}
		}
		longest = max(longest, c.now-answeredAt)
	}
	return longest
}

func TestFollowersThatNoCommitWaitsForSyncSeldomAndStillKeepUp(t *testing.T) {
	c, leader, near, far := busyCell(t)
	clear(c.syncs[:])
	c.readAt(leader, time.Second)
	for _, id := range far {
		if c.syncs[id] > c.syncs[near[0]]/3 {
			t.Errorf("a far follower synced %d times, and a near one %d", c.syncs[id], c.syncs[near[0]])
		}
		if behind := c.replicas[near[0]].Status().Applied - c.replicas[id].Status().Applied; behind > 2 {
			t.Errorf("a far follower is %d entries behind a near one", behind)
		}
	}
}

func TestReservesStepInWithoutWaitingForAPulse(t *testing.T) {
	for offset := range 10 {
		c, leader, near, _ := busyCell(t)
		c.readAt(leader, time.Duration(offset)*10*time.Millisecond)
		c.stopped[near[0]], c.stopped[near[1]] = replica.ErrDamaged, replica.ErrDamaged
		if gap := c.readAt(leader, time.Second); gap > 20*time.Millisecond {
			t.Errorf("nothing was committed for %v", gap)
		}
	}
}
