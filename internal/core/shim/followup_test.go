package shim_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestAFollowUpIsNeverHandedBackAndItsReplyIsReportedWhole(t *testing.T) {
	r := newRig(t)
	for id := range uint64(3) {
		message := r.news(id + 1)
		setVotes(message, 1,
			&batch.Vote{Call: "c", Request: []byte("late"), Redelivery: true, DeadlineMs: 1},
			&batch.Vote{Call: "c", Request: []byte("refused"), Redelivery: true},
			&batch.Vote{Call: "c", Request: []byte("unsent"), Lookup: true},
			&batch.Vote{Call: "c", Request: []byte("answered"), Redelivery: true})
		r.FromReplica(0, id+1, message)
	}
	r.flush()
	r.wantForwarded("refused", "unsent", "answered")
	r.Declined(r.connection, r.forwarded[0], &wire.Unsent{Refused: true})
	r.Unsent(r.connection, r.forwarded[1])
	r.FromOutside(r.connection, &wire.Reply{Call: "c", Body: []byte("{}")})
	r.wait(heartbeat)
	if unsent := reported(r, (*wire.Command).GetUnsent); len(unsent) > 0 {
		t.Errorf("it handed back %v", unsent)
	}
	if replies := reported(r, (*wire.Command).GetReply); len(replies) == 0 || replies[0].Call != "c" || replies[0].Unasked {
		t.Errorf("it reported %v", replies)
	}
}
