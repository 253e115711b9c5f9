package replica_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// A replica whose build decides differently has other digests too. To call that divergence
// would condemn a disk that the earlier build can still use.
func TestAReplicaThatStopsForItsBuildIsNotTakenForDivergedInTheSameTurn(t *testing.T) {
	c := newCell(t)
	id := c.leaderID()%replica.Size + 1
	upgraded := c.replicas[id]
	upgraded.Build++
	c.garble = func(_ uint64, message *wire.PeerMessage) {
		if message.ForIncarnation != upgraded.Incarnation || message.Heartbeat == nil {
			return
		}
		message.Decided.Value++
		if acted := message.Heartbeat.Acted; acted != nil {
			acted.Value++
		}
		for _, digest := range message.Heartbeat.Digests {
			digest.Value++
		}
	}
	// It takes no turn until there is an entry to apply and a heartbeat is due.
	for end := c.now + 180*time.Millisecond; c.now < end; c.now += 10 * time.Millisecond {
		for other := uint64(1); other <= replica.Size; other++ {
			if other != id {
				c.step(other)
			}
		}
	}
	for turns := 0; turns < 2 && c.stopped[id] == nil; turns++ {
		c.step(id)
	}
	if why := c.stopped[id]; !errors.Is(why, engine.ErrDecidedDifferently) || errors.Is(why, replica.ErrDiverged) {
		t.Errorf("it stopped with %v", why)
	}
}

func TestASnapshotThatCannotBeInstalledStopsTheReplicaForThatReason(t *testing.T) {
	c := newCell(t)
	leader := c.leaderID()
	follower := c.replicas[leader%replica.Size+1]
	status := follower.Status()
	follower.SnapshotReceived(leader, &wire.SnapshotOffer{Term: status.Term},
		&wire.Checkpoint{Term: status.Term, Index: status.Applied + 100}, func() error { return syscall.ENOSPC })
	for range 2 {
		c.now += 2 * time.Second
		follower.Advance(c.now, time.Unix(1_800_000_000, 0).Add(c.now))
		if why := follower.Flush().Stop; why != syscall.ENOSPC {
			t.Fatalf("it stopped with %v", why)
		}
	}
}
