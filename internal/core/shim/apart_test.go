package shim_test

import (
	"fmt"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// askInVain begins an epoch with a question about each call, which goes with the calls and gets no answer.
func (r *rig) askInVain(calls ...string) {
	for i, call := range calls {
		r.ask(uint64(i+1), &batch.Vote{Call: call})
	}
	r.forwarded = nil
}

func TestQuestionsThatWereLostOnTheWayToTheShimAllGoWithTheCallsAtOnce(t *testing.T) {
	const questions = 100
	r := newRig(t)
	for number := range uint64(questions) {
		r.ask(number+1, &batch.Vote{Call: fmt.Sprint("call", number), Apart: true})
	}
	if len(r.forwarded) != questions || len(r.asked) != 0 {
		t.Errorf("it asked %d times with the calls, and %d times apart", len(r.forwarded), len(r.asked))
	}
}

func TestAQuestionIsAskedApartOnlyAfterTheSystemHasFailedToAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*rig)
		apart  int
	}{
		"no answer": {func(r *rig) { r.askInVain("dose") }, 1},
		"a bad reply": {func(r *rig) {
			r.vote(1, "dose", 1, 2, 3)
			r.BadReply(r.connection, &wire.BadReply{Call: "dose"})
		}, 1},
		"an answer that the cell has lost": {func(r *rig) {
			r.askInVain("dose")
			r.FromOutside(r.connection, &wire.Reply{Call: "dose"})
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			test.before(r)
			r.forwarded = nil
			r.ask(2, &batch.Vote{Call: "dose", Apart: true})
			if len(r.asked) != test.apart || len(r.forwarded) != 1-test.apart {
				t.Errorf("it asked %d times with the calls, and %d times apart", len(r.forwarded), len(r.asked))
			}
		})
	}
}

func TestSuspectQuestionsTakeTurnsAwayFromTheCallsSocket(t *testing.T) {
	const questions = 20
	r := newRig(t)
	var calls []string
	for number := range questions {
		calls = append(calls, fmt.Sprint("call", number))
	}
	r.askInVain(calls...)
	for number := range uint64(2 * questions) {
		r.ask(questions+number+1, &batch.Vote{Call: calls[number%questions], Apart: true})
	}
	if r.wantForwarded(); len(r.asked) != 16 {
		t.Fatalf("it has %d questions out", len(r.asked))
	}
	for i := 0; i < len(r.asked); i++ {
		r.Answered(shim.Question{Call: r.asked[i]}, &wire.Reply{Call: r.asked[i]}, nil)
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
	r.ask(2, &batch.Vote{Call: "dose"})
	r.ask(3, &batch.Vote{Call: "dose", Apart: true})
	r.Answered(shim.Question{Call: "dose"}, &wire.Reply{Call: "dose"}, nil)
	if r.wait(callTime + heartbeat); len(reported(r, (*wire.Command).GetCloseEpoch)) == 0 {
		t.Error("it still uses the connection")
	}
}

func TestAQuestionThatGetsNoByteApartGoesWithTheCallsEverMoreRarely(t *testing.T) {
	r := newRig(t)
	r.askInVain("dose")
	var withCalls []uint64
	for try := uint64(1); try <= 50; try++ {
		before := len(r.forwarded)
		r.ask(try+1, &batch.Vote{Call: "dose", Apart: true})
		r.Unheard(shim.Question{Call: "dose"})
		if r.flush(); len(r.forwarded) > before {
			withCalls = append(withCalls, try)
		}
	}
	if !slices.Equal(withCalls, []uint64{2, 4, 8, 16, 32, 48}) {
		t.Errorf("it went with the calls after the tries %v", withCalls)
	}
	r.FromOutside(r.connection, &wire.Reply{Call: "dose"})
	if r.wait(heartbeat); r.replies() != 1 {
		t.Errorf("it reported %d answers", r.replies())
	}
}

func TestAQuestionWhoseAnswerNeverEndsStaysApart(t *testing.T) {
	r := newRig(t)
	r.askInVain("dose")
	for try := range uint64(50) {
		r.ask(try+2, &batch.Vote{Call: "dose", Apart: true})
		r.Answered(shim.Question{Call: "dose"}, nil, nil)
	}
	r.flush()
	r.wantForwarded()
}

// It would otherwise take the one socket of every new set.
func TestOverHTTPAQuestionThatStillHoldsAnOldSocketIsAskedApart(t *testing.T) {
	r := newRigWithSockets(t, 1)
	for number := range uint64(2) {
		r.ask(number+1, &batch.Vote{Call: "dose", Apart: true})
	}
	r.Worn(r.connection)
	r.wait(heartbeat)
	r.commit()
	r.reopen()
	r.ask(1, &batch.Vote{Call: "dose", Apart: true})
	if len(r.forwarded) != 2 || len(r.asked) != 1 {
		t.Errorf("it asked %d times with the calls, and %d times apart", len(r.forwarded), len(r.asked))
	}
}

func TestProofThatComesToAQuestionAskedApartIsReportedAheadOfItsVoid(t *testing.T) {
	r := newRig(t)
	r.askInVain("call")
	r.ask(2, &batch.Vote{Call: "call", Apart: true})
	r.Proved(shim.Question{Call: r.asked[0]}, &wire.Reply{Call: r.asked[0], Body: []byte("done"), Unasked: true})
	r.Answered(shim.Question{Call: r.asked[0]}, &wire.Reply{Call: r.asked[0]}, nil)
	r.wait(heartbeat)
	if replies := reported(r, (*wire.Command).GetReply); len(replies) != 2 || !replies[0].Unasked || len(replies[1].Body) > 0 {
		t.Errorf("it reported %v", replies)
	}
}

// What answers there may be another controller, which would call them all void.
func TestNoQuestionForOneAddressGoesToTheNext(t *testing.T) {
	const questions = 20
	r := newRig(t)
	var calls []string
	for number := range questions {
		calls = append(calls, fmt.Sprint("call", number))
	}
	r.askInVain(calls...)
	for i, call := range slices.Concat(calls[:2], calls) {
		if r.ask(uint64(questions+1+i), &batch.Vote{Call: call, Apart: true}); i < 2 {
			r.Unheard(shim.Question{Call: call}) // After one more such try it goes with the calls.
		}
	}
	out := r.asked[2:]
	r.Unheard(shim.Question{Call: out[0]})
	r.asked, r.instance.Address = nil, 2
	r.Front(r.instance)
	r.flush()
	r.Connected(r.connection)
	for _, call := range out[1:] {
		r.Unheard(shim.Question{Call: call})
	}
	if r.flush(); len(r.asked)+len(r.forwarded) > 0 {
		t.Errorf("the new address was asked about %q apart, and about %d with the calls", r.asked, len(r.forwarded))
	}
}
