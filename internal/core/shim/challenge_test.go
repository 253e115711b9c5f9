package shim_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func (r *rig) challenge(id string) { r.ask(1, &batch.Vote{Call: id, Challenge: true}) }

// challengeAnswers returns the quizzes of those that were reported since the last check.
func (r *rig) challengeAnswers() (quizzes []string) {
	for _, news := range reported(r, (*wire.Command).GetForwarded) {
		if news.Challenge != nil {
			quizzes = append(quizzes, news.Challenge.Quiz)
		}
	}
	r.commit()
	return quizzes
}

func (r *rig) wantChallengeAnswers(want ...string) {
	r.t.Helper()
	if got := r.challengeAnswers(); !slices.Equal(got, want) {
		r.t.Fatalf("the cell was told of the answers %q, want %q", got, want)
	}
}

func TestOnlyASoundReplyPassesAChallenge(t *testing.T) {
	for name, test := range map[string]struct {
		answer func(r *rig)
		want   []string
	}{
		"a reply":           {func(r *rig) { r.answer("last", "{}") }, []string{"last"}},
		"a void":            {func(r *rig) { r.answer("last", "") }, []string{""}},
		"a bad reply":       {func(r *rig) { r.BadReply(r.connection, &wire.BadReply{Call: "last", Performed: true}) }, []string{""}},
		"an unreadable one": {func(r *rig) { r.Flawed(r.connection, "last"); r.answer("last", "{}") }, []string{""}},
		"a 4xx":             {func(r *rig) { r.Declined(r.connection, r.forwarded[0], &wire.Unsent{Rejected: true}) }, []string{""}},
		"a 5xx":             {func(r *rig) { r.Declined(r.connection, r.forwarded[0], &wire.Unsent{NoReply: true}) }, nil},
		"silence":           {func(r *rig) { r.wait(2 * callTime) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.challenge("last")
			test.answer(r)
			r.flush()
			r.wantChallengeAnswers(test.want...)
		})
	}
}

func TestAChallengeIsRepeatedUntilItIsAnswered(t *testing.T) {
	r := newRigWithSockets(t, 4)
	r.challenge("last")
	r.Declined(r.connection, r.forwarded[0], &wire.Unsent{NoReply: true})
	if r.wait(heartbeat); len(r.forwarded) != 2 {
		t.Fatalf("just after an error it has asked %d times", len(r.forwarded))
	}
	if r.wait(callTime/4 + heartbeat); len(r.forwarded) != 3 {
		t.Fatalf("after a quarter of a call's time it has asked %d times", len(r.forwarded))
	}
	r.answer("last", "{}")
	r.wantChallengeAnswers("last")
	if r.wait(callTime); len(r.forwarded) != 3 {
		t.Errorf("after the answer it has asked %d times", len(r.forwarded))
	}
}

func TestASystemThatIsSlowerThanACallsTimeGetsPastItsSecondChallenge(t *testing.T) {
	r := newRig(t)
	first := r.connection
	r.challenge("last")
	r.wait(callTime + silence)
	r.FromOutside(first, &wire.Reply{Call: "last", Body: []byte("{}")})
	r.wantChallengeAnswers()
	r.reopen()
	r.challenge("last")
	r.wait(callTime + silence)
	r.answer("last", "{}")
	r.wantChallengeAnswers("last")
}

func TestOnlyTheDatabaseThatGaveANamePassesItsQuiz(t *testing.T) {
	for reply, want := range map[string]string{`{"ref":"first"}`: "dose", `{"ref":"copy"}`: "dose unproven", "{}": "dose unproven", "": "dose unproven"} {
		r := newRig(t)
		r.challenge(callid.AskStore)
		r.answer(callid.AskStore, `{"ref":"first"}`)
		quiz := r.challengeAnswers()[0]
		r.ask(2, &batch.Vote{Call: "dose", Quizzes: quiz})
		r.answer("dose", "")
		r.answer(quiz, reply)
		r.wantTold(want)
	}
}

func TestAChallengeTakesNoAnswerFromACellsOwnQuestion(t *testing.T) {
	question, challenge := &batch.Vote{Call: "dose", Quizzes: "last"}, &batch.Vote{Call: "dose", Challenge: true}
	for _, votes := range [][]*batch.Vote{{question, challenge}, {challenge, question}} {
		r := newRig(t)
		r.ask(1, votes[0])
		r.ask(2, votes[1])
		r.answer("dose", "{}")
		r.wantTold("dose")
	}
}

func TestAVoidWithNoQuizIsProvenOnlyOnTheSocketThatTookTheCall(t *testing.T) {
	r := newRig(t)
	r.vote(1, "own", 1, 2, 3)
	r.ask(2, &batch.Vote{Call: "own"})
	r.ask(3, &batch.Vote{Call: "earlier"})
	r.answer("own", "")
	r.answer("earlier", "")
	if voids := reported(r, (*wire.Command).GetReply); len(voids) != 2 || !voids[0].Proven || voids[1].Proven {
		t.Errorf("the cell was told %v", voids)
	}
}
