package shim_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
)

func (r *rig) wantMarked(nonce uint64, questions int) {
	r.t.Helper()
	r.wait(2 * heartbeat)
	if told := r.sent[len(r.sent)-1].Message.Marked; told != nonce || len(r.forwarded) != questions {
		r.t.Fatalf("it tells the cell %d, want %d, and has sent %v, want %d questions", told, nonce, r.forwarded, questions)
	}
}

func TestAShimAsksEachConnectionToSettleAFencesMarkUntilOneHasAnswered(t *testing.T) {
	r := startIncarnation(t, 1, nil, nil)
	reconnect := func() {
		r.Disconnected(r.connection)
		r.wait(2 * heartbeat)
		r.Connected(r.connection)
	}
	r.instance.Settle = true
	r.Front(r.instance)
	reconnect()
	r.wantMarked(0, 0)
	r.fenced, r.mark = true, 7
	r.wantMarked(0, 1)
	reconnect()
	r.wantMarked(0, 2)
	asked := r.forwarded[1]
	if asked.Call != callid.Mark("a", 7, "cabinet", 0) || len(asked.Request) > 0 {
		t.Fatalf("it sent %v", asked)
	}
	r.FromOutside(r.connection, &wire.Reply{Call: asked.Call})
	reconnect()
	r.wantMarked(7, 2)
	if r.replies() > 0 {
		t.Error("it reported the mark's void as a call's")
	}
	r.mark = 9
	r.wantMarked(0, 3)
}

func TestASystemThatLacksSettleIsAskedAboutNoMark(t *testing.T) {
	r := startIncarnation(t, 1, nil, nil)
	r.fenced, r.mark = true, 7
	r.wantMarked(7, 0)
}
