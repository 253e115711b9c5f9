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
