package shim

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"unidose/internal/wire"
)

const (
	// maxAhead bounds the ballots that wait for a quorum. Votes beyond it are
	// asked for again.
	maxAhead = 1 << 15
	// maxTurn is how many calls one cell forwards before the others get their turn,
	// so that one cell's backlog is not put ahead of them all.
	maxTurn = 256
	// remembered is how many forwarded calls a late vote can be checked against.
	remembered = 1 << 12
)

// An epoch is the right to forward one numbered stream of calls.
type epoch struct {
	number, owner uint64
	// next is the lowest number not yet forwarded, and ballots[0] its ballot.
	next    uint64
	ballots []ballot
	// reported is the highest number that the cell has been told is forwarded.
	reported uint64
	// voted has the highest number that each replica says it has voted for.
	voted     [cellSize + 1]uint64
	forwarded [remembered]struct{ fingerprint, term uint64 }
	// dissented keeps one wrong replica from flooding the log with reports.
	dissented [cellSize + 1]bool
}

// A ballot has each replica's vote for one number.
type ballot [cellSize + 1]cast

// A cast is a vote, with the term in which it was speculated or else committed.
type cast struct {
	*wire.Vote
	term uint64
}

const committed = 0

// comparableIn reports whether the vote is from the log of that term's leader, so
// that it counts with the others that are, and must not differ from them.
func (c cast) comparableIn(term uint64) bool { return c.term == committed || c.term == term }

func same(a, b *wire.Vote) bool {
	return a != nil && b != nil && a.Call == b.Call && bytes.Equal(a.Request, b.Request)
}

func fingerprint(vote *wire.Vote) uint64 {
	return xxhash.Sum64String(vote.Call) ^ xxhash.Sum64(vote.Request)
}

// winner returns the vote that three replicas have cast, if their terms prove that
// its entry is committed. Three copies from different terms don't: a leader that
// lacks the entry can still be elected.
func (b *ballot) winner() cast {
	for _, vote := range b {
		matching := 0
		for _, other := range b {
			if same(vote.Vote, other.Vote) && other.comparableIn(vote.term) {
				matching++
			}
		}
		if matching >= quorum {
			return vote
		}
	}
	return cast{}
}

func (c *cell) count(id uint64, message *wire.ToShim) {
	e, first, votes := c.epoch, message.First, message.Votes
	if first == 0 || message.Speculated > 0 && message.Term == committed {
		return
	}
	e.voted[id] = first - 1 + uint64(len(votes))
	for i := range votes {
		number, vote := first+uint64(i), cast{votes[i], committed}
		if uint64(len(votes)-i) <= message.Speculated {
			vote.term = message.Term
		}
		if number < e.next {
			won := e.forwarded[number%remembered]
			if number > 0 && e.next-number <= remembered && vote.comparableIn(won.term) && won.fingerprint != fingerprint(vote.Vote) {
				c.dissent(id, number)
			}
			continue
		}
		ahead := number - e.next
		if ahead >= maxAhead {
			return
		}
		for uint64(len(e.ballots)) <= ahead {
			e.ballots = append(e.ballots, ballot{})
		}
		e.ballots[ahead][id] = vote
	}
}

// forward sends on, in number order, each call that has its quorum.
func (c *cell) forward() {
	e := c.epoch
	for turn := 0; e != nil && len(e.ballots) > 0; turn++ {
		ballot := &e.ballots[0]
		winner := ballot.winner()
		if winner.Vote == nil {
			return
		}
		if turn == maxTurn && len(c.shim.cells) > 1 {
			c.shim.effects.More = true
			return
		}
		for id, vote := range ballot {
			if vote.Vote != nil && vote.comparableIn(winner.term) && !same(vote.Vote, winner.Vote) {
				c.dissent(uint64(id), e.next)
			}
		}
		won := &e.forwarded[e.next%remembered]
		won.fingerprint, won.term = fingerprint(winner.Vote), winner.term
		e.next, e.ballots = e.next+1, e.ballots[1:]
		c.shim.send(c, winner.Vote)
	}
}

func (c *cell) dissent(id, number uint64) {
	if e := c.epoch; !e.dissented[id] {
		e.dissented[id] = true
		c.shim.effects.Dissent = append(c.shim.effects.Dissent, Dissent{c.index, id, e.number, number})
	}
}

// lostVote returns the number that is holding things up, if the replica has voted
// for it and the vote never came, or is speculated and may be out of date.
// Otherwise it returns zero.
func (e *epoch) lostVote(id uint64) uint64 {
	if e.voted[id] >= e.next && (len(e.ballots) == 0 || e.ballots[0][id].Vote == nil || e.ballots[0][id].term != committed) {
		return e.next
	}
	return 0
}
