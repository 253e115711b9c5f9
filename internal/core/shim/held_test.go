package shim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// hang probes a silent system as often as the shim lets it. It returns each probe's connection.
func (r *rig) hang(length time.Duration) map[string]uint64 {
	sentOn := map[string]uint64{}
	for end := r.now + length; ; {
		call, connection := fmt.Sprint("probe", r.now), r.connection
		sentOn[call] = connection
		r.vote(1, call, 1, 2, 3)
		for r.connection == connection {
			r.wait(heartbeat)
			if r.commit(); r.now >= end && r.Status().Connected == 0 && r.connection == connection {
				return sentOn
			}
		}
		r.reopen()
		if r.now >= end {
			return sentOn
		}
	}
}

func (r *rig) reopen() {
	r.Connected(r.connection)
	r.FromReplica(0, 1, &wire.ToShim{Streams: []*wire.Stream{{Epoch: r.epoch.Number}}})
	r.flush()
	r.commitEpoch()
}

func TestEveryReplyIsHeardAfterASystemHasHungForAnHourAndItIsCalledAgainAtOnce(t *testing.T) {
	r := newRig(t)
	sentOn := r.hang(time.Hour)
	for call, connection := range sentOn {
		r.FromOutside(connection, &wire.Reply{Call: call, Body: []byte("{}")})
	}
	last := r.connection
	r.flush()
	if heard := r.replies(); heard != len(sentOn) {
		t.Errorf("%d replies of %d were heard", heard, len(sentOn))
	}
	if r.connection == last {
		t.Error("it went on waiting for a system that is back")
	}
}

func TestTheFirstProbesOfAHangAreNotSpacedOutWhateverEarlierHangsHaveLeft(t *testing.T) {
	r := newRig(t)
	for hang := range 4 {
		sentOn := r.hang(90 * time.Second)
		if len(sentOn) < 27 {
			t.Fatalf("hang %d got %d probes", hang, len(sentOn))
		}
		for _, connection := range r.hungUp {
			for call, on := range sentOn {
				if on == connection {
					t.Fatalf("in hang %d it hung up on %s", hang, call)
				}
			}
		}
		// The old connections are dead, and the new one works.
		r.vote(1, "heard", 1, 2, 3)
		r.reply("heard", "{}")
		r.Worn(r.connection)
		r.wait(heartbeat)
		r.commit()
		r.reopen()
	}
}

// Over HTTP an overdue call wears its connection a moment before the shim would find that silent.
func TestEveryReplyIsHeardAfterAnHourOfConnectionsThatWoreBeforeTheyWentSilent(t *testing.T) {
	r := newRigWithSockets(t, 60)
	sentOn := map[string]uint64{}
	for r.now < time.Hour {
		call, connection := fmt.Sprint("probe", r.now), r.connection
		sentOn[call] = connection
		r.vote(1, call, 1, 2, 3)
		r.wait(callTime)
		r.Worn(connection)
		for r.connection == connection {
			r.wait(heartbeat)
			r.commit()
		}
		r.reopen()
	}
	for call, connection := range sentOn {
		r.FromOutside(connection, &wire.Reply{Call: call, Body: []byte("{}")})
	}
	if r.flush(); r.replies() != len(sentOn) {
		t.Errorf("%d replies of %d were heard", r.replies(), len(sentOn))
	}
}

// voidOnItsConnection makes a call and settles it on one connection, which it returns.
func (r *rig) voidOnItsConnection(call string) uint64 {
	for number, vote := range []*batch.Vote{{Call: call, Request: []byte(call)}, {Call: call}} {
		for id := range uint64(3) {
			message := r.news(id + 1)
			setVotes(message, uint64(number+1), vote)
			r.FromReplica(0, id+1, message)
			r.flush()
		}
	}
	r.FromOutside(r.connection, &wire.Reply{Call: call})
	r.flush()
	r.commit()
	return r.connection
}

func (r *rig) replaceConnection() {
	r.Worn(r.connection)
	r.wait(heartbeat)
	r.commit()
	r.reopen()
}

const slowCall = "a:1:h1:o1:cabinet:1"

func TestAVoidedCallsOwnReplyIsListenedForUntilItIsTenMinutesLate(t *testing.T) {
	for _, sockets := range []int{0, 60} {
		r := newRigWithSockets(t, sockets)
		old := r.voidOnItsConnection(slowCall)
		r.replaceConnection()
		r.wait(10*time.Minute - time.Second)
		r.FromOutside(old, &wire.Reply{Call: slowCall, Body: []byte("{}")})
		if r.flush(); r.replies() != 1 || len(r.hungUp) > 0 {
			t.Errorf("with %d sockets it heard %d replies, and hung up on %v", sockets, r.replies(), r.hungUp)
		}
		if r.wait(2 * time.Minute); !slices.Equal(r.hungUp, []uint64{old}) {
			t.Errorf("with %d sockets it has at last hung up on %v", sockets, r.hungUp)
		}
	}
}

func TestConnectionsThatAreKeptForVoidedCallsAreBoundedAndTheOldestGoFirst(t *testing.T) {
	r := newRig(t)
	for i := range 70 {
		r.voidOnItsConnection(fmt.Sprint("slow", i))
		r.replaceConnection()
	}
	if want := []uint64{1, 2, 3, 4, 5, 6, 7}; !slices.Equal(r.hungUp, want) {
		t.Errorf("it hung up on %v, want %v", r.hungUp, want)
	}
}

// silenceBesideAVoidedCall returns the connection that has that call, and a later one that has gone silent.
func (r *rig) silenceBesideAVoidedCall() (old, silent uint64) {
	old = r.voidOnItsConnection(slowCall)
	r.vote(3, "late", 1, 2, 3)
	r.replaceConnection()
	r.FromOutside(old, &wire.Reply{Call: "late", Body: []byte("{}")})
	silent = r.connection
	r.vote(1, "blocked", 1, 2, 3)
	r.wait(callTime + 2*heartbeat)
	return old, silent
}

func TestAVoidedCallDoesNotBlockASystemThatServesOneConnectionAtATime(t *testing.T) {
	r := newRig(t)
	old, _ := r.silenceBesideAVoidedCall()
	question := r.batches[len(r.batches)-1]
	r.FromOutside(old, &wire.Reply{Call: question.Votes[0].Call, Body: []byte("{}")})
	if r.wait(callTime + 2*heartbeat); question.On != old || !slices.Contains(r.hungUp, old) {
		t.Error("it still holds the only connection that the system serves")
	}
}

func TestAVoidedCallIsListenedForThroughAHangOfItsSystem(t *testing.T) {
	r := newRig(t)
	old, silent := r.silenceBesideAVoidedCall()
	r.wait(time.Minute)
	r.FromOutside(silent, &wire.Reply{Call: "blocked", Body: []byte("{}")})
	r.FromOutside(old, &wire.Reply{Call: "late", Body: []byte("{}")})
	if r.wait(time.Minute); slices.Contains(r.hungUp, old) {
		t.Error("it gave up the connection on which a voided call may reply")
	}
}

func TestAVoidedCallDoesNotBlockASystemThatRefusesASecondConnection(t *testing.T) {
	for _, accepts := range []bool{false, true} {
		r := newRig(t)
		old := r.voidOnItsConnection(slowCall)
		r.vote(3, "late", 1, 2, 3)
		r.Worn(old)
		r.wait(heartbeat)
		r.FromOutside(old, &wire.Reply{Call: "late", Body: []byte("{}")})
		for failures := range 16 {
			if slices.Contains(r.hungUp, old) {
				t.Fatalf("after %d failures it gave up the connection on which a voided call may reply", failures)
			}
			if accepts {
				r.Connected(r.connection)
			}
			r.Disconnected(r.connection)
			r.wait(heartbeat)
		}
		if !slices.Contains(r.hungUp, old) {
			t.Errorf("it still holds the only connection that the system allows (accepted first: %t)", accepts)
		}
	}
}
