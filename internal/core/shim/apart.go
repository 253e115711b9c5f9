package shim

import (
	"math/bits"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// Where calls share a socket, one answer that never ends holds up all the others. So a question
// whose answer is suspect goes on a connection of its own, which the shell closes after one
// answer or a call's time. What comes there says nothing of the calls' connection, which may be dead.

const (
	// maxAsking bounds those connections.
	maxAsking = 16
	// maxUnheardTries is the most tries apart between two with the calls.
	maxUnheardTries = 16
)

// questions are those that are asked apart, each only once at a time.
type questions struct {
	// askers has the cell of each that waits or is out.
	askers  map[string]*cell
	waiting []string
	// unheard counts each one's tries that got not a byte. returning has those that go with the calls next.
	unheard   map[string]int
	returning []string
	// suspects has the calls that this shim has asked about, or had a bad reply to, with no answer since, and
	// when that last happened. The cell suspects more, for it can't know which of its questions were lost on the way here.
	suspects map[string]time.Duration
}

// couldStopCalls reports whether a question that the cell suspects must be kept from the calls. Where each has a
// socket to itself, that is so once it has hung on an old one: it could take the last of every set.
func (s *Shim) couldStopCalls(call string) bool {
	if s.Sockets == 0 {
		_, suspect := s.questions.suspects[call]
		return suspect
	}
	return slices.ContainsFunc(s.outside.connections, func(conn *connection) bool {
		return conn != s.outside.current && conn.unanswered[call].questions > 0
	})
}

func (q *questions) add(c *cell, call string, now time.Duration) {
	if q.askers[call] == nil {
		q.waiting = append(q.waiting, call)
	}
	q.askers[call], q.suspects[call] = c, now
}

func (s *Shim) ask() {
	q := &s.questions
	for _, call := range q.returning {
		if s.outside.current != nil {
			s.write(q.askers[call], ticket{vote: &batch.Vote{Call: call}})
		}
		delete(q.askers, call)
	}
	q.returning = nil
	out := len(q.askers) - len(q.waiting)
	turn := min(maxAsking-out, len(q.waiting))
	s.effects.Ask, q.waiting = slices.Clone(q.waiting[:turn]), q.waiting[turn:]
}

// Unheard ends an Ask to which not a byte came. The system may serve only one connection, or
// be slower than a call's time, and so can answer only with the calls. But the question may also
// be one that stops any connection, so it goes there ever more rarely.
func (s *Shim) Unheard(call string) {
	q := &s.questions
	q.unheard[call]++
	if tries := q.unheard[call]; tries%maxUnheardTries == 0 || tries > 1 && bits.OnesCount(uint(tries)) == 1 {
		q.returning = append(q.returning, call)
	} else {
		delete(q.askers, call)
	}
}

// Proved takes an unasked reply that came in the course of an Ask, and does not end it.
func (s *Shim) Proved(proof *wire.Reply) {
	s.questions.askers[proof.Call].outbox.add(&wire.Command{Kind: &wire.Command_Reply{Reply: proof}})
}

// Answered ends an Ask, with a reply or a void, with a bad reply, or with bytes that were neither.
func (s *Shim) Answered(call string, reply *wire.Reply, bad *wire.BadReply) {
	c := s.questions.askers[call]
	delete(s.questions.askers, call)
	delete(s.questions.unheard, call)
	if reply != nil {
		delete(s.questions.suspects, call)
		c.outbox.add(&wire.Command{Kind: &wire.Command_Reply{Reply: reply}})
	} else if bad != nil {
		c.outbox.add(&wire.Command{Kind: &wire.Command_BadReply{BadReply: bad}})
	}
}
