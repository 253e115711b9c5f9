package shim_test

import (
	"testing"

	"unidose/internal/wire"
)

func (r *rig) speculate(term uint64, request string, ids ...uint64) {
	for _, id := range ids {
		message := r.news(id)
		message.Term, message.Speculated = term, 1
		message.First, message.Votes = 1, []*wire.Vote{{Call: request, Request: []byte(request)}}
		r.FromReplica(0, id, message)
		r.flush()
	}
}

func TestSpeculatedVotesCountOnlyWithThoseOfTheirTerm(t *testing.T) {
	r := newRig(t)
	r.speculate(2, "dose", 1, 2)
	r.speculate(4, "dose", 3, 4)
	r.wantForwarded()
	r.speculate(4, "dose", 1)
	r.wantForwarded("dose")
}

func TestACommittedVoteCountsWithThoseOfAnyTerm(t *testing.T) {
	r := newRig(t)
	r.speculate(2, "dose", 1, 2)
	r.vote(1, "dose", 3)
	r.wantForwarded("dose")
}

func TestAWrongGuessIsNotDissent(t *testing.T) {
	r := newRig(t)
	r.speculate(2, "undone", 1)
	r.speculate(3, "dose", 3, 4, 5)
	r.speculate(2, "undone", 2)
	r.wantForwarded("dose")
	if len(r.dissent) > 0 {
		t.Errorf("a guess was taken for dissent: %v", r.dissent)
	}
}
