package shim_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestNoCallGoesOnAConnectionFromBeforeTheEndOfAHold(t *testing.T) {
	r := newRig(t)
	old := r.connection
	voteAfterHold := func(call string) {
		for id := uint64(1); id <= 3; id++ {
			message := r.news(id)
			message.Streams[0].ReleasedMs = 1
			setVotes(message, 1, &batch.Vote{Call: call, Request: []byte(call)})
			r.FromReplica(0, id, message)
		}
		r.flush()
	}
	voteAfterHold("first attempt")
	r.wantForwarded()

	r.wait(heartbeat)
	r.commit()
	r.reopen()
	voteAfterHold("second attempt")
	if r.wantForwarded("second attempt"); r.batches[0].On == old {
		t.Error("the call went on the old connection")
	}
}
