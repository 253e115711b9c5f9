package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// An epoch's votes are packed once, as their calls are bound, and a replica sends those very bytes. They
// are only added at the end and dropped from the front, so what has been given out never changes.

// voteStarts has where each of an epoch's votes begins, counted from any point before the first.
type voteStarts []int

func startsOf(votes []byte) (starts voteStarts) {
	for rest := votes; len(rest) > 0; _, rest = batch.CutItem(rest) {
		starts = append(starts, len(votes)-len(rest))
	}
	return starts
}

// votesKept counts the votes that the shim may still need.
func (s *system) votesKept() int { return len(s.starts) }

func (s *system) nextNumber() uint64 { return s.Forwarded + uint64(s.votesKept()) + 1 }

func (s *system) addVote(vote batch.Vote) {
	start := len(s.Votes)
	if len(s.starts) > 0 {
		start += s.starts[0]
	}
	if size := len(vote.Call) + len(vote.Request); cap(s.Votes)-len(s.Votes) < 2*size {
		// Left to itself, append would copy all that is kept each time that a quarter of it was replaced.
		s.Votes = slices.Grow(s.Votes, 2*(len(s.Votes)+size))
	}
	s.starts, s.Votes = append(s.starts, start), batch.AppendVote(s.Votes, vote)
}

// votesAfter returns the votes with higher numbers. The number must not be below Forwarded.
func (s *system) votesAfter(number uint64) []byte {
	if number >= s.nextNumber()-1 {
		return s.Votes[len(s.Votes):]
	}
	return s.Votes[s.starts[number-s.Forwarded]-s.starts[0]:]
}

// dropVotes takes the shim's word that it needs none up to that number, which must have been given out.
func (s *system) dropVotes(through uint64) {
	s.Votes, s.starts, s.Forwarded = s.votesAfter(through), s.starts[through-s.Forwarded:], through
}

// VotesAfter returns the packed votes of the system's epoch that have a higher number, and that its shim
// may still need. It also returns the number of the epoch's last vote. The bytes never change.
func (e *Engine) VotesAfter(system string, number uint64) (votes []byte, last uint64) {
	s := e.system(system)
	return s.votesAfter(max(number, s.Forwarded)), s.nextNumber() - 1
}
