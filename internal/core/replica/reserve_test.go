package replica_test

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// keepBusy gives the leader a read every millisecond. It returns the longest wait for one, and the followers, the most often heard first.
func (c *cell) keepBusy(leader uint64, d time.Duration) (longest time.Duration, followers []uint64, messages map[uint64]int) {
	messages = map[uint64]int{}
	c.garble = func(from uint64, message *wire.PeerMessage) { messages[from] += min(len(message.Raft), 1) }
	for end := c.now + d; c.now < end; c.now += time.Millisecond {
		c.replicas[leader].Submit(&replica.Request{AnswerTo: c.now, Read: func(*engine.Engine, uint64) bool { return true }})
		for id := uint64(1); id <= replica.Size; id++ {
			if c.stopped[id] != nil {
				continue
			}
			for _, answer := range c.step(id) {
				longest = max(longest, c.now-answer.Request.AnswerTo.(time.Duration))
			}
		}
	}
	followers = slices.DeleteFunc([]uint64{1, 2, 3, 4, 5}, func(id uint64) bool { return id == leader })
	slices.SortFunc(followers, func(a, b uint64) int { return messages[b] - messages[a] })
	return longest, followers, messages
}

func TestABusyLeaderKeepsAFollowerInReserveAndCanCommitWithIt(t *testing.T) {
	c := newCell(t)
	leader := c.replicas[1].Status().Leader
	c.keepBusy(leader, 100*time.Millisecond)
	calm, followers, messages := c.keepBusy(leader, 300*time.Millisecond)
	if third, reserve := messages[followers[2]], messages[followers[3]]; third < 140 || reserve > third/3 || calm == 0 {
		t.Fatalf("the followers acknowledged so often: %v", messages)
	}
	c.stuck[followers[0]] = true
	if longest, _, _ := c.keepBusy(leader, 50*time.Millisecond); longest == 0 || longest > calm+time.Millisecond {
		t.Errorf("with one stuck disk a read took %v, and %v before", longest, calm)
	}
	c.stuck[followers[1]] = true
	if longest, _, _ := c.keepBusy(leader, 50*time.Millisecond); longest <= calm || longest > calm+11*time.Millisecond {
		t.Errorf("with two stuck disks a read took %v, and %v before", longest, calm)
	}
}
