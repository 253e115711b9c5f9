package shim_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// drill answers all that is asked apart, and counts it.
func (r *rig) drill(replyTo func(question string) string) (questions int) {
	for ; len(r.asked) > 0; questions++ {
		r.answerApart(r.asked[0], replyTo(r.asked[0]))
	}
	return questions
}

func replyToAllBut(void, question string) string {
	if question == void {
		return ""
	}
	return "{}"
}

// holdVoid has a dose called void, and its quiz passed.
func (r *rig) holdVoid(number uint64) {
	r.ask(number, &batch.Vote{Call: "dose", Quizzes: "last"})
	r.answer("dose", "")
	r.answerApart("last", "{}")
}

func TestTheSocketThatRepeatsAVoidMustPassItsProof(t *testing.T) {
	r := newRigWithSockets(t, 4)
	r.holdVoid(1)
	repeat := shim.Question{Call: "dose"}
	if asked := r.Wording(repeat); !asked.Repeat || asked.Quizzes != "last" {
		t.Fatalf("the void is asked for again as %+v", asked)
	}
	r.Answered(repeat, &wire.Reply{Call: "dose", FailedQuiz: true}, nil)
	r.flush()
	r.wantTold("dose unproven")
}

func TestAVoidFromASocketThatWasNotQuizzedIsNoRepeat(t *testing.T) {
	r := newRigWithSockets(t, 4)
	r.holdVoid(1)
	r.wait(callTime / 2)
	r.asked = nil
	r.Answered(shim.Question{Call: "dose"}, &wire.Reply{Call: "dose", Bare: true}, nil)
	r.flush()
	r.wantTold()
	r.answerApart("dose", "")
	r.wantTold("dose")
}

func TestARepeatsQuizHasATimeOfItsOwn(t *testing.T) {
	r := newRigWithSockets(t, 4)
	r.holdVoid(1)
	r.wait(callTime * 2 / 3)
	r.Repeated(shim.Question{Call: "dose"})
	if r.wait(callTime * 2 / 3); len(r.recalled) > 0 {
		t.Fatalf("it has given up %v", r.recalled)
	}
	r.answerApart("dose", "")
	r.wantTold("dose")
}

func TestOneDatabasePassesADrill(t *testing.T) {
	r := newRigWithSockets(t, 4)
	r.holdVoid(1)
	if asked := r.drill(func(question string) string { return replyToAllBut("dose", question) }); asked != 21 {
		t.Errorf("it asked %d questions", asked)
	}
	r.wantTold("dose")
}

// The first database knows both ids, and the spare neither. Each address has been lucky up to the void's repeat.
func TestNoPatternOfTwoDatabasesPassesADrill(t *testing.T) {
	random := rand.New(rand.NewPCG(2200, 0))
	for period := range 200 {
		r := startIncarnationWithSockets(t, uint64(period+1))
		r.holdVoid(1)
		r.answerApart("dose", "")
		turn := 0
		r.drill(func(string) string {
			if turn++; period < 8 && turn%(period+1) == 0 || period >= 8 && random.IntN(2) == 0 {
				return ""
			}
			return "{}"
		})
		if slices.ContainsFunc(reported(r, (*wire.Command).GetReply), (*wire.Reply).GetProven) {
			t.Errorf("address %d had its void believed", period)
		}
	}
}

func startIncarnationWithSockets(t *testing.T, incarnation uint64) *rig {
	r := start(t, 4, incarnation, nil, nil)
	r.commitEpoch()
	return r
}

func TestNoDrillIsCutShortAfterASignOfTwoDatabases(t *testing.T) {
	r := newRigWithSockets(t, 4)
	r.ask(1, &batch.Vote{Call: "other", Quizzes: "last"})
	r.answer("other", "")
	r.answerApart("last", "")
	r.wantTold("other unproven")

	r.holdVoid(2)
	r.answerApart("dose", "")
	r.wait(callTime * 2 / 3)
	r.wantTold()
	r.drill(func(question string) string { return replyToAllBut("dose", question) })
	r.wantTold("dose")
}
