package shim_test

import (
	"fmt"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestACellAddedLaterIsNotPutBehindAnothersBacklog(t *testing.T) {
	r := newRig(t)
	r.AddCell("b")
	hearB := func(message *wire.ToShim) {
		for id := uint64(1); id <= 3; id++ {
			r.FromReplica(1, id, message)
		}
	}
	hearB(&wire.ToShim{Streams: []*wire.Stream{{}}})
	r.flush()
	opens := reported(r, (*wire.Command).GetOpenEpoch)
	if len(opens) != 1 || len(reported(r, (*wire.Command).GetCloseEpoch)) > 0 {
		t.Fatalf("adding a cell should open its epoch and close none: %v", r.sent)
	}

	const backlog = 5000
	flood := r.news(1)
	flood.Streams[0].First = 1
	for i := range backlog {
		flood.Streams[0].Votes = batch.AppendVote(flood.Streams[0].Votes, batch.Vote{Call: fmt.Sprint("a", i), Request: []byte("{}")})
	}
	for id := uint64(1); id <= 3; id++ {
		r.FromReplica(0, id, flood)
	}
	hearB(&wire.ToShim{Streams: []*wire.Stream{{Epoch: 1, Nonce: opens[0].Nonce, Open: true, First: 1, Votes: batch.PackVotes(&batch.Vote{Call: "b", Request: []byte("{}")})}}})

	var forwarded []*batch.Vote
	for more := true; more; {
		effects := r.Flush()
		forwarded, more = append(forwarded, effects.Forward[0].Votes...), effects.More
	}
	ahead := slices.IndexFunc(forwarded, func(vote *batch.Vote) bool { return vote.Call == "b" })
	if len(forwarded) != backlog+1 || ahead > backlog/10 {
		t.Errorf("%d calls were forwarded, %d of them ahead of b's", len(forwarded), ahead)
	}
}

// The bill was still owed when its hospital moved, so its id names a cell that never sent it.
func TestASecondReplyGoesToTheCellThatSentTheCall(t *testing.T) {
	const call = "old:1:h1:o1:cabinet:1"
	for _, servesOld := range []bool{true, false} {
		r := newRig(t)
		if servesOld {
			r.AddCell("old")
		}
		r.vote(1, call, 1, 2, 3)
		r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte("first")})
		r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte("second")})
		r.flush()
		r.sent = slices.DeleteFunc(r.sent, func(out shim.ToReplica) bool { return out.Cell != 0 })
		if replies := reported(r, (*wire.Command).GetReply); len(replies) != 2 || !replies[1].Unasked {
			t.Errorf("with a shim that serves the old cell %v, the new one was told %v", servesOld, replies)
		}
	}
}
