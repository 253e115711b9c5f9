package shim_test

import (
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func (r *rig) reply(call, body string) {
	r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte(body)})
	r.flush()
}

func (r *rig) replies() int { return len(reported(r, (*wire.Command).GetReply)) }

func (r *rig) wantClosedAfter(forwarded uint64) {
	r.t.Helper()
	closes := reported(r, (*wire.Command).GetCloseEpoch)
	if len(closes) == 0 || closes[0].Forwarded == nil || *closes[0].Forwarded != forwarded {
		r.t.Fatalf("want the epoch closed after call %d, got %v", forwarded, closes)
	}
}

func TestAReplyIsKeptAndJournaledUntilItIsCommitted(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	r.reply("dose", "{}")
	r.wait(silence)
	if r.replies() < 2 || len(r.journal) == 0 {
		t.Fatalf("the reply was reported %d times, and the journal is %v", r.replies(), r.journal)
	}
	if next := startIncarnation(t, 2, r.epoch, r.journal); next.replies() == 0 {
		t.Error("the next incarnation did not report the journal's reply")
	}

	r.commit()
	r.wait(silence)
	if r.replies() > 0 || len(r.journal) > 0 {
		t.Errorf("once committed it was reported %d times, and the journal is %v", r.replies(), r.journal)
	}
}

func TestOnlyWhatWasAskedForIsReported(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	r.reply("never sent", "{}")
	r.reply("dose", "") // a void, though nobody asked to settle
	if r.replies() > 0 {
		t.Errorf("it reported %v", reported(r, (*wire.Command).GetReply))
	}
}

func TestABrokenConnectionEndsTheEpochAndNothingIsSentAgain(t *testing.T) {
	r := newRig(t)
	r.vote(1, "first", 1, 2, 3)
	r.Disconnected(r.connection)
	r.wait(heartbeat)
	r.Connected(r.connection)
	r.vote(1, "first", 1, 2, 3)
	r.vote(2, "second", 1, 2, 3)
	r.wantForwarded("first")
	r.wantClosedAfter(1)
}

func TestAWornConnectionGetsNoMoreCallsAndPutsNoneInDoubt(t *testing.T) {
	r := newRig(t)
	r.vote(1, "first", 1, 2, 3)
	worn := r.connection
	r.Worn(worn)
	r.wait(heartbeat)
	r.Connected(r.connection)
	r.vote(2, "second", 1, 2, 3)
	r.wantForwarded("first")
	r.wantClosedAfter(1)
	r.FromOutside(worn, &wire.Reply{Call: "first", Body: []byte("{}")})
	r.flush()
	if r.connection == worn || !reported(r, (*wire.Command).GetCloseEpoch)[0].Draining || r.replies() == 0 {
		t.Error("want a new connection, and the old one's reply awaited and reported")
	}
}

func TestAShimThatHearsNoMajorityGivesUpItsEpoch(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2)
	r.waitHearing(2*silence, 1, 2)
	r.wantClosedAfter(0)
	r.vote(1, "dose", 3)
	r.wantForwarded()
}

func TestASilentSystemEndsTheEpochButItsLateReplyIsStillHeard(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	first := r.connection
	r.wait(callTime + 2*heartbeat)
	r.wantClosedAfter(1)
	r.FromOutside(first, &wire.Reply{Call: "dose", Body: []byte("{}")})
	r.flush()
	if r.replies() == 0 {
		t.Error("the late reply was lost")
	}
}

func TestALeavingShimSeesItsLastCallThrough(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	r.Leave()
	for _, step := range []func(){r.flush, r.commit, func() { r.reply("dose", "{}") }, r.commit} {
		if r.Drained() {
			t.Fatal("it would stop with a reply owed")
		}
		step()
	}
	if !r.Drained() {
		t.Error("it would not stop")
	}
}

func TestABacklogOfLargeRepliesIsReportedAPartAtATime(t *testing.T) {
	const calls = 600
	r, large := newRig(t), strings.Repeat("x", 64<<10)
	for number := range uint64(calls) {
		r.vote(number+1, strconv.FormatUint(number, 10), 1, 2, 3)
		r.reply(strconv.FormatUint(number, 10), large)
	}
	for parts, total := 0, 0; total < calls; parts++ {
		part := r.replies()
		if part == 0 || part*len(large) > 5<<20 {
			t.Fatalf("part %d has %d replies, with %d reported before it", parts, part, total)
		}
		total += part
		r.commit()
		r.wait(heartbeat)
	}
}

// Were it closed only for want of a connection, its calls would be awaited as if they
// could still be answered.
func TestAnEpochEndsWithItsBrokenConnection(t *testing.T) {
	r := newRig(t)
	r.vote(1, "first", 1, 2, 3)
	r.Disconnected(r.connection)
	r.flush()
	if r.wantClosedAfter(1); reported(r, (*wire.Command).GetCloseEpoch)[0].Draining {
		t.Error("it still expects replies")
	}
}
