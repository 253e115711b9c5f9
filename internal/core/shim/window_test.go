package shim_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// ask has three replicas vote to settle a call.
func (r *rig) ask(number uint64, question *batch.Vote) {
	for id := uint64(1); id <= 3; id++ {
		message := r.news(id)
		setVotes(message, number, question)
		r.FromReplica(0, id, message)
	}
	r.flush()
}

func TestACallThatNoSocketTookIsHandedBackUnderItsNumberEvenAfterItsEpoch(t *testing.T) {
	r := newRig(t)
	r.vote(1, "sent", 1, 2, 3)
	r.vote(2, "queued", 1, 2, 3)
	r.ask(3, &batch.Vote{Call: "sent"})
	r.ask(4, &batch.Vote{Call: "queued"})
	connection := r.connection
	r.Worn(connection)
	for _, vote := range r.forwarded[1:] {
		r.Unsent(connection, vote)
	}
	r.flush()
	unsent := reported(r, (*wire.Command).GetUnsent)
	want := &wire.Unsent{System: "cabinet", Nonce: r.epoch.Nonce, Secret: r.epoch.Secret, Number: 2, Call: "queued"}
	if len(unsent) != 1 || !unsent[0].EqualVT(want) {
		t.Errorf("it handed back %v, want only %v", unsent, want)
	}
	if owed := r.Status().Unanswered; owed != 1 || !r.FromOutside(connection, &wire.Reply{Call: "sent", Body: []byte("{}")}) {
		t.Errorf("it waits for %d replies, want that of the call which left", owed)
	}
}

func TestCellsShareTheSocketsByTheirDemand(t *testing.T) {
	for calls, want := range map[int]uint32{0: 60, 10: 50, 60: 30} {
		r := newRigWithSockets(t, 60)
		for i := range calls {
			r.vote(uint64(i+1), fmt.Sprint("call", i), 1, 2, 3)
		}
		r.AddCell("b")
		for id := uint64(1); id <= 3; id++ {
			r.FromReplica(1, id, &wire.ToShim{Streams: []*wire.Stream{{}}})
		}
		r.flush()
		open := reported(r, (*wire.Command).GetOpenEpoch)[0]
		if open.Window != want || open.SureWindow != 30 {
			t.Errorf("beside a cell with %d calls out, another's window is %d and at least %d, want %d and 30", calls, open.Window, open.SureWindow, want)
		}
		for id := uint64(1); id <= 3; id++ {
			r.FromReplica(1, id, &wire.ToShim{Streams: []*wire.Stream{{Epoch: 1, Nonce: open.Nonce, Open: true, First: 1, Votes: batch.PackVotes(&batch.Vote{Call: "b", Request: []byte("{}")})}}})
		}
		r.flush()
		r.wait(heartbeat)
		for _, forwarded := range reported(r, (*wire.Command).GetForwarded) {
			if forwarded.Nonce == r.epoch.Nonce && (forwarded.Window != 59 || forwarded.SureWindow != 30) {
				t.Errorf("the first cell's window is then %d, and at least %d", forwarded.Window, forwarded.SureWindow)
			}
		}
	}
}

func TestACallWhoseLastVoteIsLateEndsItsEpochRatherThanGoOnARenewedSocket(t *testing.T) {
	r := newRigWithSockets(t, 60)
	r.vote(1, "dose", 1, 2)
	r.wait(callTime + heartbeat)
	r.vote(1, "dose", 3)
	r.wantForwarded()
	if closes := reported(r, (*wire.Command).GetCloseEpoch); len(closes) == 0 || closes[0].GetForwarded() != 0 || !closes[0].Draining {
		t.Errorf("it reported %v", closes)
	}
}

func TestADeclinedCallIsHandedBackAndIsNotSilence(t *testing.T) {
	r := newRig(t)
	r.vote(1, "slow", 1, 2, 3)
	r.vote(2, "declined", 1, 2, 3)
	r.Declined(r.connection, r.forwarded[1], &wire.Unsent{})
	r.wait(2 * callTime)
	if unsent := reported(r, (*wire.Command).GetUnsent); len(unsent) == 0 || unsent[0].Number != 2 || unsent[0].Call != "declined" {
		t.Errorf("it handed back %v", unsent)
	}
	if closes := reported(r, (*wire.Command).GetCloseEpoch); len(closes) > 0 {
		t.Errorf("it closed its epoch: %v", closes)
	}
}
