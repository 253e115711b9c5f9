package replica_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// It may have the entries that a takeover gives to another build, and not yet the takeover.
func TestAReplicaDecidesNothingUntilTheTakeoverThatItsLeaderNamesIsCommitted(t *testing.T) {
	c := newCell(t)
	follower := c.replicas[c.leaderID()%replica.Size+1]
	takeover := follower.Status().Applied + 8
	c.garble = func(_ uint64, message *wire.PeerMessage) {
		if heartbeat := message.Heartbeat; heartbeat.GetLeading() && message.ForIncarnation == follower.Incarnation {
			heartbeat.AfterTakeover = takeover + 1
		}
	}
	c.run(100 * time.Millisecond)
	before := follower.Status().Applied
	if c.run(400 * time.Millisecond); follower.Status().Applied != before {
		t.Errorf("it went on from entry %d to %d", before, follower.Status().Applied)
	}
	c.run(time.Second)
	c.wantServing()
}

// A takeover may be among the entries that its log has dropped, and a follower may not have got that far.
func TestALeaderThatHasRestartedNamesNoTakeoverEarlierThanOneItMayHaveDropped(t *testing.T) {
	c := newCell(t)
	dropped := &wire.Checkpoint{Index: 100, Term: 1}
	c.restartAll(replica.Saved{Checkpoint: dropped, Charter: true})
	var named uint64
	c.garble = func(_ uint64, message *wire.PeerMessage) { named = max(named, message.Heartbeat.GetAfterTakeover()) }
	c.run(time.Second)
	if c.wantServing(); named <= dropped.Index {
		t.Errorf("it lets a replica decide once the entries before %d are committed", named)
	}
}
