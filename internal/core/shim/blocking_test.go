package shim_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

// lostCallBesideRefusals returns a connection that has gone silent about one call, at a system that then refuses so many others.
func lostCallBesideRefusals(t *testing.T, settle bool, refusals int) (r *rig, old uint64) {
	r = newRig(t)
	r.instance.Settle = settle
	r.Front(r.instance)
	r.wait(heartbeat)
	r.commit()
	r.reopen()
	r.vote(1, "done", 1, 2, 3)
	r.answer("done", `{"ref":"r1"}`)
	r.vote(2, "lost", 1, 2, 3)
	old, r.batches = r.connection, nil
	r.wait(callTime + 2*heartbeat)
	for range refusals {
		r.Disconnected(r.connection)
		r.wait(heartbeat)
	}
	return r, old
}

func TestAConnectionThatOwesAReplyIsGivenUpOnlyIfItAloneAnswers(t *testing.T) {
	for name, test := range map[string]struct{ oldAnswers, newAnswers, givenUp bool }{
		"a hang": {}, "one connection": {oldAnswers: true, givenUp: true}, "a slow call": {oldAnswers: true, newAnswers: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, old := lostCallBesideRefusals(t, true, 16)
			if len(r.batches) != 1 || r.batches[0].On != old || r.batches[0].Votes[0].Call != "done" {
				t.Fatalf("it wrote %v", r.batches)
			}
			if test.oldAnswers {
				r.FromOutside(old, &wire.Reply{Call: "done", Body: []byte(`{"ref":"r1"}`)})
			}
			if r.flush(); test.newAnswers {
				r.answerApart("done", `{"ref":"r1"}`)
			}
			if r.wait(4 * callTime); slices.Contains(r.hungUp, old) {
				t.Fatal("it hung up on a system that may be finishing its calls")
			}
			if r.wait(2 * callTime); slices.Contains(r.hungUp, old) != test.givenUp {
				t.Errorf("it hung up on %v", r.hungUp)
			}
		})
	}
}

func TestASystemThatCannotSettleIsAskedNothingOnAnOldConnection(t *testing.T) {
	r, old := lostCallBesideRefusals(t, false, 16)
	if r.wait(2 * callTime); len(r.batches)+len(r.asked) > 0 || slices.Contains(r.hungUp, old) {
		t.Errorf("it wrote %v, asked %q, and hung up on %v", r.batches, r.asked, r.hungUp)
	}
}

func TestNothingIsWrittenToAnOldConnectionThatEndsAsItComesUnderSuspicion(t *testing.T) {
	r, old := lostCallBesideRefusals(t, true, 15)
	r.Disconnected(r.connection)
	r.Disconnected(old)
	if r.wait(heartbeat); len(r.batches) > 0 {
		t.Errorf("it wrote %v", r.batches)
	}
}
