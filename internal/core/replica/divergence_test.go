package replica_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAVerdictThatAnEarlierBuildKeptInItsCheckpointOutlastsTheUpgrade(t *testing.T) {
	c := newCell(t)
	c.restartAll(replica.Saved{Checkpoint: &wire.Checkpoint{Index: 100, Term: 1, OutvotedBy: 1<<2 | 1<<3}})
	outvoted := false
	c.garble = func(_ uint64, message *wire.PeerMessage) { outvoted = outvoted || message.Heartbeat.GetOutvoted() }
	if c.step(1); !outvoted {
		t.Error("it does not say that it is outvoted")
	}
}
