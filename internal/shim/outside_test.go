package shim_test

import (
	"fmt"
	"testing"
	"time"

	"unidose/internal/wire"
)

func TestEveryReplyIsHeardAfterASystemHasHungForThreeMinutes(t *testing.T) {
	r := newRig(t)
	sentOn := map[string]uint64{}
	for r.now < 3*time.Minute {
		call := fmt.Sprint("probe", len(sentOn))
		sentOn[call] = r.connection
		r.vote(1, call, 1, 2, 3)
		r.wait(r.Call + pulse)
		r.commit()
		r.Connected(r.connection)
		r.FromReplica(0, 1, &wire.ToShim{Epoch: r.epoch.Number})
		r.flush()
		r.commitEpoch()
	}
	for call, connection := range sentOn {
		r.FromOutside(connection, &wire.Reply{Call: call, Body: []byte("{}")})
	}
	r.flush()
	if heard := r.replies(); heard != len(sentOn) {
		t.Errorf("%d replies of %d were heard", heard, len(sentOn))
	}
}
