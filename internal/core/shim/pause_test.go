package shim_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestVotesThatWaitedThroughAPauseOfTheShimForwardNothing(t *testing.T) {
	r := newRig(t)
	r.now += 40 * silence
	r.Advance(r.now)
	for id := uint64(1); id <= 5; id++ {
		message := r.news(id)
		setVotes(message, 1, &batch.Vote{Call: "late", Request: []byte("late")})
		r.FromReplica(0, id, message)
	}
	r.flush()
	r.wantForwarded()
	if closes := reported(r, (*wire.Command).GetCloseEpoch); len(closes) == 0 || closes[0].Forwarded == nil || closes[0].GetForwarded() != 0 {
		t.Errorf("the shim reported %v, and not that it closed its epoch with no call forwarded", closes)
	}
}

// voteBy has each of the replicas vote for a call with a deadline. By each, the cell's time is that far ahead of the shim's clock.
func (r *rig) voteBy(deadline, lead time.Duration, number uint64, request string, ids ...uint64) {
	for _, id := range ids {
		message := r.news(id)
		message.Streams[0].First, message.ForIncarnation, message.TimeLeadMs = number, r.incarnation, lead.Milliseconds()
		message.Streams[0].Votes = batch.PackVotes(&batch.Vote{Call: request, Request: []byte(request), DeadlineMs: deadline.Milliseconds()})
		r.FromReplica(0, id, message)
		r.flush()
	}
}

// Replicas that reach the shim and not each other can't fail an order at its deadline.
func TestAThirdVoteThatComesAfterTheDeadlineHasOnlyItsOwnCallHandedBack(t *testing.T) {
	r := newRig(t)
	deadline := time.Hour + r.now + silence
	r.voteBy(deadline, time.Hour, 1, "late", 1, 2)
	r.wait(silence)
	r.voteBy(deadline, time.Hour, 1, "late", 3, 4, 5)
	r.voteBy(deadline+time.Millisecond, time.Hour, 2, "in time", 1, 2, 3)
	r.wait(heartbeat)
	r.wantForwarded("in time")
	if unsent := reported(r, (*wire.Command).GetUnsent); len(unsent) == 0 || !unsent[0].Late || unsent[0].Number != 1 || unsent[0].Call != "late" {
		t.Errorf("the shim handed back %v", unsent)
	}
}

func TestTwoClocksThatAreAheadHoldNoCallBack(t *testing.T) {
	r := newRig(t)
	r.voteBy(time.Minute, time.Hour, 1, "in time", 1, 2)
	r.voteBy(time.Minute, 0, 1, "in time", 3)
	r.wantForwarded("in time")
}

func TestReplicasThatHaveNotVotedYetCanFindACallLate(t *testing.T) {
	r := newRig(t)
	for _, id := range []uint64{4, 5} {
		message := r.news(id)
		message.Streams[0].First, message.ForIncarnation, message.TimeLeadMs = 1, r.incarnation, time.Hour.Milliseconds()
		r.FromReplica(0, id, message)
	}
	r.voteBy(time.Minute, time.Second, 1, "late", 1, 2)
	r.voteBy(time.Minute, time.Hour, 1, "late", 3)
	r.wantForwarded()
}

func TestOneVotersDeadlineHoldsNoCallBack(t *testing.T) {
	r := newRig(t)
	r.voteBy(time.Minute, time.Hour, 1, "in time", 1)
	r.voteBy(2*time.Hour, time.Hour, 1, "in time", 2, 3, 4)
	r.wantForwarded("in time")
}

func TestOneVotersDeadlineLetsNoLateCallGo(t *testing.T) {
	for _, wrong := range []time.Duration{0, 2 * time.Hour} {
		r := newRig(t)
		r.voteBy(wrong, time.Hour, 1, "late", 1)
		r.voteBy(time.Minute, time.Hour, 1, "late", 2, 3, 4)
		r.wantForwarded()
		if len(r.dissent) != 1 {
			t.Errorf("the shim reported %v, and not the one wrong voter", r.dissent)
		}
	}
}

func TestAStaleCallEndsItsEpochAndSoNoLaterCallPassesIt(t *testing.T) {
	r := newRig(t)
	for id := uint64(1); id <= 3; id++ {
		message := r.news(id)
		message.Streams[0].First, message.ForIncarnation, message.TimeLeadMs = 1, r.incarnation, time.Hour.Milliseconds()
		message.Streams[0].Votes = batch.PackVotes([]*batch.Vote{
			{Call: "fresh", Request: []byte("fresh"), StaleMs: 2 * time.Hour.Milliseconds()},
			{Call: "stale", Request: []byte("stale"), StaleMs: time.Hour.Milliseconds()},
			{Call: "later", Request: []byte("later")},
		}...)
		r.FromReplica(0, id, message)
	}
	r.wait(heartbeat)
	r.wantForwarded("fresh")
	if closes := reported(r, (*wire.Command).GetCloseEpoch); len(closes) == 0 || closes[0].GetForwarded() != 1 || !closes[0].Draining {
		t.Errorf("the shim reported %v, and not that it closed its epoch after one call", closes)
	}
}

func TestTheLeadOverAnotherIncarnationsClockMakesNoCallLate(t *testing.T) {
	r := newRig(t)
	for id := uint64(1); id <= 3; id++ {
		message := r.news(id)
		message.ForIncarnation, message.TimeLeadMs = r.incarnation+1, time.Hour.Milliseconds()
		setVotes(message, 1, &batch.Vote{Call: "in time", Request: []byte("in time"), DeadlineMs: time.Minute.Milliseconds()})
		r.FromReplica(0, id, message)
	}
	r.flush()
	r.wantForwarded("in time")
}
