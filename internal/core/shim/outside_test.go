package shim_test

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestABadReplyIsReportedOnceAndIsNotSilence(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	for _, call := range []string{"dose", "dose", "never sent", ""} {
		r.BadReply(r.connection, &wire.BadReply{Call: call})
	}
	r.flush()
	if bad := reported(r, (*wire.Command).GetBadReply); len(bad) != 1 || bad[0].Call != "dose" {
		t.Errorf("it reported %v", bad)
	}
	r.commit()
	r.wait(2 * callTime)
	if closes := reported(r, (*wire.Command).GetCloseEpoch); len(closes) > 0 {
		t.Errorf("it closed its epoch: %v", closes)
	}
}

func TestOfTwoRepliesToOneCallTheFirstStandsAndTheSecondIsOnlyEvidence(t *testing.T) {
	const call = "a:1:h1:o1:cabinet:1"
	r := newRig(t)
	r.vote(1, call, 1, 2, 3)
	for i, body := range []string{"first", "second"} {
		if expected := r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte(body)}); expected != (i == 0) {
			t.Errorf("it took the reply %q for expected: %v", body, expected)
		}
	}
	r.flush()
	replies := reported(r, (*wire.Command).GetReply)
	if len(replies) != 2 || string(replies[0].Body) != "first" || replies[0].Unasked || !replies[1].Unasked {
		t.Errorf("it reported %v", replies)
	}
}

func TestUnaskedRepliesAreReportedOnANewConnectionUpToABoundThatEachCallRestores(t *testing.T) {
	const call, bound = "a:1:h1:o1:cabinet:1", 1024
	r := newRig(t)
	wantReported := func(want int) {
		t.Helper()
		for range 2 * bound {
			r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte("{}"), Unasked: true})
		}
		r.flush()
		if got := len(reported(r, (*wire.Command).GetReply)); got != want {
			t.Errorf("it reported %d replies, want %d", got, want)
		}
		r.commit()
	}
	wantReported(bound)
	r.vote(1, "a:2:h1:o2:cabinet:1", 1, 2, 3)
	wantReported(1)

	// Calls save up no room beyond the bound, and reconnecting gives none back.
	r = newRig(t)
	r.vote(1, call, 1, 2, 3)
	r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte("{}")})
	r.flush()
	r.commit()
	wantReported(bound)
	worn := r.connection
	for r.Worn(worn); r.connection == worn; r.commit() {
		r.wait(heartbeat)
	}
	r.Connected(r.connection)
	wantReported(0)
}

func TestAReplyThatFollowsItsOwnVoidIsReported(t *testing.T) {
	const call = "a:1:h1:o1:cabinet:1"
	r := newRig(t)
	r.vote(1, call, 1, 2, 3)
	for id := uint64(1); id <= 3; id++ {
		settle := r.news(id)
		setVotes(settle, 2, &batch.Vote{Call: call})
		r.FromReplica(0, id, settle)
	}
	r.flush()
	r.FromOutside(r.connection, &wire.Reply{Call: call})
	r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte("{}")})
	r.flush()
	if replies := reported(r, (*wire.Command).GetReply); len(replies) != 2 {
		t.Errorf("it reported %v", replies)
	}
}

func TestAReplyIsHeardAfterASystemHasHungForAnHour(t *testing.T) {
	r := newRig(t)
	r.vote(1, "probe", 1, 2, 3)
	sentOn := r.connection
	r.wait(time.Hour)
	r.commit()
	r.FromOutside(sentOn, &wire.Reply{Call: "probe", Body: []byte("{}")})
	if r.flush(); r.replies() != 1 {
		t.Error("the reply was dropped")
	}
}

func TestGarbageThatNamesNoCallIsBlamedOnTheCallThatStaysUnanswered(t *testing.T) {
	r := newRig(t)
	r.vote(1, "garbled", 1, 2, 3)
	r.vote(2, "slow", 1, 2, 3)
	r.BadReply(r.connection, &wire.BadReply{})
	r.wait(2 * time.Second)
	r.vote(3, "sent later", 1, 2, 3)
	r.reply("slow", "{}")
	r.wait(2 * callTime)
	blamed := map[string]bool{}
	for _, bad := range reported(r, (*wire.Command).GetBadReply) {
		blamed[bad.Call] = true
	}
	if len(blamed) != 1 || !blamed["garbled"] {
		t.Errorf("it blamed %v", blamed)
	}
}

func TestALongReplyIsEvidenceWhateverCameBeforeIt(t *testing.T) {
	const call = "a:1:h1:o1:cabinet:1"
	for name, before := range map[string]func(*rig){
		"garbage":      func(r *rig) { r.BadReply(r.connection, &wire.BadReply{Call: call}) },
		"a good reply": func(r *rig) { r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte("first")}) },
	} {
		r := newRig(t)
		r.vote(1, call, 1, 2, 3)
		before(r)
		r.BadReply(r.connection, &wire.BadReply{Call: call, Performed: true, Abridged: []byte("long")})
		r.flush()
		replies := reported(r, (*wire.Command).GetReply)
		if last := len(replies) - 1; last < 0 || string(replies[last].Body) != "long" || !replies[last].Unasked {
			t.Errorf("after %s it reported %v", name, replies)
		}
	}
}

func TestASecondReplyIsHeardOnAConnectionThatWasGivenUp(t *testing.T) {
	const call = "a:1:h1:o1:cabinet:1"
	r := newRig(t)
	r.vote(1, call, 1, 2, 3)
	sentOn := r.connection
	r.wait(callTime + time.Second)
	r.FromOutside(sentOn, &wire.Reply{Call: call, Body: []byte("first")})
	r.wait(time.Second)
	r.commit()
	r.FromOutside(sentOn, &wire.Reply{Call: call, Body: []byte("second")})
	r.flush()
	replies := reported(r, (*wire.Command).GetReply)
	if last := len(replies) - 1; last < 0 || string(replies[last].Body) != "second" {
		t.Errorf("it reported %v", replies)
	}
}

func TestCallsThatHangLeaveSocketsForTheNextDial(t *testing.T) {
	r := newRigWithSockets(t, 1024)
	for range 3 {
		for number := range uint64(r.instance.Sockets) {
			r.vote(number+1, fmt.Sprint("call", number), 1, 2, 3)
		}
		r.wait(callTime + heartbeat)
		if len(r.hungUp) > 0 {
			return // and it did not wait for a dial to succeed
		}
		r.commit()
		r.Connected(r.connection)
		r.FromReplica(0, 1, &wire.ToShim{Streams: []*wire.Stream{{Epoch: r.epoch.Number}}})
		r.flush()
		r.commitEpoch()
	}
	t.Error("it kept 3,072 sockets")
}

func TestAReplyWhoseIDIsNotOfThisSystemIsNotReported(t *testing.T) {
	r := newRig(t)
	r.vote(1, "a:1:h1:o1:cabinet:1", 1, 2, 3)
	for _, mangled := range []string{"a", "a:1:h1:o1:cab", "a:1:h1:o1:billing:1"} {
		r.FromOutside(r.connection, &wire.Reply{Call: mangled, Body: []byte("{}")})
	}
	if r.flush(); r.replies() > 0 {
		t.Errorf("it reported %v, as a thief with its key might", reported(r, (*wire.Command).GetReply))
	}
}

func TestAReplyThatItsConnectorFoundUnaskedAnswersNothing(t *testing.T) {
	const call = "a:1:h1:o1:cabinet:1"
	r := newRig(t)
	r.vote(1, call, 1, 2, 3)
	r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte("stray"), Unasked: true})
	r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte("own")})
	r.flush()
	if replies := reported(r, (*wire.Command).GetReply); len(replies) != 2 || !replies[0].Unasked || replies[1].Unasked {
		t.Errorf("it reported %v", replies)
	}
}

func TestOnlyTheEpochThatFollowsTheSystemsOwnHangUpSaysThatItRestarted(t *testing.T) {
	r := newRig(t)
	reopen := func(wantRestarted bool, after string) {
		t.Helper()
		r.wait(2 * heartbeat)
		r.commit()
		r.Connected(r.connection)
		r.FromReplica(0, 1, &wire.ToShim{Streams: []*wire.Stream{{Epoch: r.epoch.Number}}})
		r.flush()
		if r.commitEpoch(); r.epoch.Restarted != wantRestarted {
			t.Errorf("after %s it asked for the epoch %v", after, r.epoch)
		}
	}
	r.Disconnected(r.connection)
	reopen(true, "the system hung up")
	r.vote(1, "probe", 1, 2, 3)
	r.wait(callTime)
	reopen(false, "silence")
	silent := r.connection
	r.vote(1, "probe", 1, 2, 3)
	r.wait(callTime + heartbeat)
	r.Disconnected(silent)
	reopen(true, "the system hung up on a connection that had gone silent")
	worn := r.connection
	r.Worn(worn)
	r.Disconnected(worn)
	reopen(false, "a worn set of sockets, which was owed nothing, was closed")
}
