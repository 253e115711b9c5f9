package shim

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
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
	number, nonce uint64
	// secret is what the nonce is made from. Only the replicas are shown it.
	secret uint64
	// connection is the only one on which its calls may go, and sent counts them.
	connection *connection
	sent       uint64
	// sentAt is when the last went, or the epoch began. passedOver says that the cell has been told
	// that the system has answered a far later call.
	sentAt     time.Duration
	passedOver bool
	// next is the lowest number not yet forwarded, and ballots[0] its ballot.
	next    uint64
	ballots []ballot
	// begunAt has the time at which each of those was first known of.
	begunAt []time.Duration
	// reported is the highest number that the cell has been told is forwarded.
	reported uint64
	// voted has the highest number that each replica says it has voted for.
	voted     [cellSize + 1]uint64
	forwarded [remembered]uint64
	// dissented keeps one wrong replica from flooding the log with reports.
	dissented [cellSize + 1]bool
}

// A ballot has each replica's vote for one number, as it was packed. It points into their messages.
type ballot [cellSize + 1][]byte

func same(a, b []byte) bool { return a != nil && b != nil && bytes.Equal(a, b) }

// winner returns the vote that three replicas have cast, or nil.
func (b *ballot) winner() []byte {
	for _, vote := range b {
		matching := 0
		for _, other := range b {
			if same(vote, other) {
				matching++
			}
		}
		if matching >= quorum {
			return vote
		}
	}
	return nil
}

// disputes reports whether another replica's vote differs from this one's.
func (b *ballot) disputes(id uint64) bool {
	return slices.ContainsFunc(b[:], func(other []byte) bool { return other != nil && !same(other, b[id]) })
}

func (c *cell) count(id uint64, stream *wire.Stream) {
	if stream.First == 0 {
		return
	}
	number := stream.First
	for vote, rest := []byte(nil), stream.Votes; len(rest) > 0; number++ {
		vote, rest = batch.CutItem(rest)
		c.cast(id, number, vote)
	}
	c.epoch.voted[id] = number - 1
}

func (c *cell) cast(id, number uint64, vote []byte) {
	switch e := c.epoch; {
	case number < e.next:
		if number > 0 && e.next-number <= remembered && e.forwarded[number%remembered] != xxhash.Sum64(vote) {
			c.dissent(id, number)
		}
	case number-e.next < maxAhead:
		for uint64(len(e.ballots)) <= number-e.next {
			e.ballots, e.begunAt = append(e.ballots, ballot{}), append(e.begunAt, c.shim.now)
		}
		e.ballots[number-e.next][id] = vote
	}
}

// forward sends on, in number order, each call that has its quorum.
func (c *cell) forward() {
	e := c.epoch
	for turn := 0; e != nil && len(e.ballots) > 0; turn++ {
		ballot := &e.ballots[0]
		winner := ballot.winner()
		if winner == nil {
			return
		}
		// Sockets are renewed, and the end of an old one may be slow to arrive. So a call that is old enough
		// to be in doubt could reach its system after the restart that an operator relies on.
		if s := c.shim; s.Sockets > 0 && s.now-e.begunAt[0] > s.Call {
			c.closeEpoch(true)
			return
		}
		// It is copied because it is kept until its reply, and would keep the whole of its message.
		call, sound := batch.ReadVote(bytes.Clone(winner))
		if !sound || c.isPast(call.StaleMs) {
			c.closeEpoch(true)
			return
		}
		if turn == maxTurn && len(c.shim.cells) > 1 {
			c.shim.effects.More = true
			return
		}
		for id, vote := range ballot {
			if vote != nil && !same(vote, winner) {
				c.dissent(uint64(id), e.next)
			}
		}
		e.forwarded[e.next%remembered] = xxhash.Sum64(winner)
		c.shim.send(c, e.next, &call)
		e.next, e.ballots, e.begunAt = e.next+1, dropFirst(e.ballots), dropFirst(e.begunAt)
	}
}

// dropFirst keeps the room of a queue's last element, so that one which is mostly empty needs no more.
func dropFirst[T any](queue []T) []T {
	if clear(queue[:1]); len(queue) == 1 {
		return queue[:0]
	}
	return queue[1:]
}

// isPast reports whether a call has a limit, and three replicas find it past. Those need not have
// voted yet, or one slow machine among the first three would let the call go.
func (c *cell) isPast(limitMS int64) bool {
	return limitMS != 0 && c.quorumOf(func(id uint64) bool {
		return c.hears(id) && c.shim.now.Milliseconds()+c.timeLeadMS[id] >= limitMS
	})
}

func (c *cell) dissent(id, number uint64) {
	if e := c.epoch; !e.dissented[id] {
		e.dissented[id] = true
		c.shim.effects.Dissent = append(c.shim.effects.Dissent, Dissent{c.index, id, e.number, number})
	}
}

// lostVote returns the number that is holding things up, if the replica has voted
// for it and the vote never came. Otherwise it returns zero. Where votes differ, a
// wrong one may be standing in for the lost vote of that replica's next incarnation.
func (e *epoch) lostVote(id uint64) uint64 {
	if e.voted[id] >= e.next && (len(e.ballots) == 0 || e.ballots[0][id] == nil || e.ballots[0].disputes(id)) {
		return e.next
	}
	return 0
}
