package shim_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestVotesThatWaitedThroughAPauseOfTheShimForwardNothing(t *testing.T) {
	r := newRig(t)
	r.now += 40 * silence
	r.Advance(r.now)
	for id := uint64(1); id <= 5; id++ {
		message := r.news(id)
		message.First, message.Votes = 1, []*wire.Vote{{Call: "late", Request: []byte("late")}}
		r.FromReplica(0, id, message)
	}
	r.flush()
	r.wantForwarded()
	if closes := reported(r, (*wire.Command).GetCloseEpoch); len(closes) == 0 || closes[0].Forwarded == nil || closes[0].GetForwarded() != 0 {
		t.Errorf("the shim reported %v, and not that it closed its epoch with no call forwarded", closes)
	}
}

// Replicas that reach the shim and not each other can't fail an order at its deadline.
func TestAThirdVoteThatComesAfterTheCellHasLongStoodStillForwardsNothing(t *testing.T) {
	r := newRig(t)
	r.vote(1, "late", 1, 2)
	r.stalled = true
	r.wait(40 * silence)
	r.stalled = false
	r.vote(1, "late", 3)
	r.wait(heartbeat)
	r.wantForwarded()
}
