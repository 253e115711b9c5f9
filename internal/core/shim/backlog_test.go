package shim_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestARepeatWaitsWhileItsSystemAnswersEarlierQuestionsAndNoLonger(t *testing.T) {
	r := newRig(t)
	r.askInVain("first", "second", "lost")
	r.wait(2 * heartbeat)
	r.answer("first", "{}")
	r.ask(4, &batch.Vote{Call: "second", Apart: true})
	r.ask(5, &batch.Vote{Call: "lost", Apart: true})
	r.wait(2 * heartbeat)
	if r.answer("second", "{}"); len(r.asked)+len(r.forwarded) > 0 {
		t.Fatalf("it asked %q apart, and %d with the calls", r.asked, len(r.forwarded))
	}
	if r.wait(18 * heartbeat); !slices.Equal(r.asked, []string{"lost"}) {
		t.Errorf("it asked %q", r.asked)
	}
}

func TestARepeatGoesAtOnceIfALaterQuestionHasBeenAnswered(t *testing.T) {
	r := newRig(t)
	r.askInVain("lost")
	r.wait(2 * heartbeat)
	r.ask(2, &batch.Vote{Call: "later"})
	r.wait(2 * heartbeat)
	r.answer("later", "{}")
	if r.ask(3, &batch.Vote{Call: "lost", Apart: true}); len(r.asked) != 1 {
		t.Errorf("it asked %q", r.asked)
	}
}

func TestQuestionsThatKeepGoingUnheardHoldUpNoOther(t *testing.T) {
	calls, r := []string{"a", "b", "c", "d"}, newRig(t)
	r.askInVain(calls...)
	number := uint64(len(calls))
	for try := range 5 {
		r.asked = nil
		for _, call := range calls {
			number++
			r.ask(number, &batch.Vote{Call: call, Apart: true})
		}
		if !slices.Equal(r.asked, calls) {
			t.Fatalf("at try %d it asked %q", try, r.asked)
		}
		for _, call := range calls {
			r.Unheard(shim.Question{Call: call})
		}
		r.flush()
	}
}
