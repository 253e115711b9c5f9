package shim_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func (r *rig) answer(call, body string) {
	r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte(body)})
	r.flush()
}

func (r *rig) answerApart(call, body string) {
	r.t.Helper()
	if !slices.Contains(r.asked, call) {
		r.t.Fatalf("it has asked apart about %q, and not about %s", r.asked, call)
	}
	r.asked = slices.DeleteFunc(r.asked, func(asked string) bool { return asked == call })
	r.Answered(shim.Question{Call: call}, &wire.Reply{Call: call, Body: []byte(body)}, nil)
	r.flush()
}

// wantTold checks the calls whose answers were reported since the last check. A quiz's reply answers nothing.
func (r *rig) wantTold(want ...string) {
	r.t.Helper()
	var got []string
	for _, reply := range reported(r, (*wire.Command).GetReply) {
		if reply.Unasked && len(reply.Body) > 0 {
			continue
		}
		if got = append(got, reply.Call); len(reply.Body) == 0 && !reply.Proven {
			got[len(got)-1] += " unproven"
		}
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("the cell was told of %q, want %q", got, want)
	}
	r.commit()
}

func TestAVoidWaitsForItsQuizzesOnItsOwnConnection(t *testing.T) {
	for lastReply, want := range map[string]string{"{}": "dose", "": "dose unproven"} {
		r := newRig(t)
		r.ask(1, &batch.Vote{Call: "dose", Quizzes: "earlier last"})
		r.answer("dose", "")
		r.answer("earlier", "{}")
		r.wantTold()
		r.answer("last", lastReply)
		r.wantTold(want)

		r.ask(2, &batch.Vote{Call: "next", Quizzes: "earlier"})
		r.answer("next", "")
		r.wantTold("next")
	}
}

func TestAVoidFromTheSocketThatTookTheCallNeedsNoQuiz(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	r.ask(2, &batch.Vote{Call: "dose", Quizzes: "last"})
	r.answer("dose", "")
	r.wantTold("dose")
}

func TestAVoidThatCameApartIsAskedForAgainWithTheCalls(t *testing.T) {
	for lastReply, want := range map[string]string{"{}": "dose", "": "dose unproven"} {
		r := newRig(t)
		r.askInVain("dose")
		r.ask(2, &batch.Vote{Call: "dose", Quizzes: "last", Apart: true})
		if r.answerApart("dose", ""); len(r.asked) > 0 {
			t.Fatalf("whoever answers next was asked about %q", r.asked)
		}
		r.answer("dose", "")
		r.wantTold()
		r.answer("last", lastReply)
		r.wantTold(want)
	}
}

func TestAVoidIsQuizzedOnlyOnItsOwnConnection(t *testing.T) {
	for _, ends := range []bool{false, true} {
		r := newRig(t)
		r.ask(1, &batch.Vote{Call: "dose", Quizzes: "last"})
		own := r.connection
		r.Worn(own)
		if r.FromOutside(own, &wire.Reply{Call: "dose"}); ends {
			r.Disconnected(own)
		}
		if r.flush(); len(r.asked) > 0 {
			t.Fatalf("whoever answers next was asked about %q", r.asked)
		}
		r.FromOutside(own, &wire.Reply{Call: "last", Body: []byte("{}")})
		if r.flush(); ends {
			r.wantTold()
		} else {
			r.wantTold("dose")
		}
	}
}

// A spare gives the void, and the controller that performed the call is back for the quiz.
func TestAVoidOverHTTPMustBeRepeatedAfterItsQuizzes(t *testing.T) {
	r := newRigWithSockets(t, 4)
	r.ask(1, &batch.Vote{Call: "dose", Quizzes: "last"})
	r.answer("dose", "")
	r.answerApart("last", "{}")
	r.wantTold()
	r.answerApart("dose", "{}")
	r.wantTold()
}

func TestAQuizCountsOnlyForTheVoidsThatCameBeforeItsSocketWasOpened(t *testing.T) {
	r := newRigWithSockets(t, 4)
	r.vote(1, "dose", 1, 2, 3)
	r.ask(2, &batch.Vote{Call: "first", Quizzes: "last"})
	r.ask(3, &batch.Vote{Call: "dose", Quizzes: "last"})
	r.answer("first", "")
	r.answer("dose", "")
	r.answerApart("last", "{}")
	r.answerApart("first", "")
	r.answerApart("last", "")
	r.wantTold("dose unproven")
	r.drill(func(question string) string { return replyToAllBut("first", question) })
	r.wantTold("first")
}

func TestASystemThatTakesNoMoreSocketsIsQuizzedWithTheCalls(t *testing.T) {
	for _, givesAnError := range []bool{false, true} {
		r := newRigWithSockets(t, 4)
		r.ask(1, &batch.Vote{Call: "dose", Quizzes: "last"})
		if r.answer("dose", ""); givesAnError {
			r.Answered(shim.Question{Call: "last"}, nil, nil)
		} else {
			r.Unheard(shim.Question{Call: "last"})
		}
		r.flush()
		r.answer("last", "{}")
		r.answer("dose", "")
		r.wait(callTime / 2)
		r.wantTold("dose")
	}
}

func TestNoAddressPassesTheQuizForAnothersVoid(t *testing.T) {
	r := newRig(t)
	r.ask(1, &batch.Vote{Call: "dose", Quizzes: "last"})
	r.instance.Address = 2
	r.Front(r.instance)
	if r.answer("dose", ""); len(r.asked) > 0 {
		t.Errorf("the new address was asked about %q", r.asked)
	}
	r.wantTold()
}

func TestAnErrorWithARefBecomesNoQuiz(t *testing.T) {
	r := newRig(t)
	r.vote(1, "done", 1, 2, 3)
	r.vote(2, "turned away", 1, 2, 3)
	r.answer("done", `{"ref":"r1"}`)
	r.Flawed(r.connection, "turned away")
	r.answer("turned away", `{"ref":"e1","error":"busy"}`)
	r.Disconnected(r.connection)
	r.flush()
	if closes := reported(r, (*wire.Command).GetCloseEpoch); len(closes) == 0 || closes[0].Answered != "done" {
		t.Errorf("its epoch was closed with %v", closes)
	}
}

// A call is its own quiz if a shim saw it answered, and the cell has yet to hear that reply.
func TestASpareThatVoidsACallTwiceHasPassedNoQuiz(t *testing.T) {
	r := newRig(t)
	r.ask(1, &batch.Vote{Call: "dose", Quizzes: "dose"})
	r.answer("dose", "")
	r.answer("dose", "")
	r.wantTold("dose unproven")
}
