package shim_test

import (
	"fmt"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestSuspectQuestionsTakeTurnsAwayFromTheCallsSocket(t *testing.T) {
	const questions = 20
	r := newRig(t)
	for number := range uint64(2 * questions) {
		r.ask(number+1, &wire.Vote{Call: fmt.Sprint("call", number%questions), Apart: true})
	}
	if r.wantForwarded(); len(r.asked) != 16 {
		t.Fatalf("it has %d questions out", len(r.asked))
	}
	for i := 0; i < len(r.asked); i++ {
		r.Answered(r.asked[i], &wire.Reply{Call: r.asked[i]}, nil)
		r.flush()
	}
	if asked := len(r.asked); asked != questions || len(slices.Compact(slices.Sorted(slices.Values(r.asked)))) != asked {
		t.Errorf("it asked %q", r.asked)
	}
	if r.wait(heartbeat); r.replies() != questions {
		t.Errorf("it reported %d answers", r.replies())
	}
}

func TestAnAnswerOnAnotherSocketDoesNotKeepADeadOneInUse(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	r.ask(2, &wire.Vote{Call: "dose", Apart: true})
	r.Answered("dose", &wire.Reply{Call: "dose"}, nil)
	if r.wait(r.Call + heartbeat); len(reported(r, (*wire.Command).GetCloseEpoch)) == 0 {
		t.Error("it still uses the connection")
	}
}
