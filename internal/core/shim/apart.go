package shim

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Where calls share a socket, one answer that never ends holds up all the others. So a question
// whose answer is suspect goes on a connection of its own, which the shell closes after one
// answer or a call's time. What comes there says nothing of the calls' connection, which may be dead.

// maxAsking bounds those connections.
const maxAsking = 16

// questions are those that are asked apart, each only once at a time.
type questions struct {
	// askers has the cell of each that waits or is out.
	askers  map[string]*cell
	waiting []string
}

func (q *questions) add(c *cell, call string) {
	if q.askers[call] == nil {
		q.waiting = append(q.waiting, call)
	}
	q.askers[call] = c
}

func (s *Shim) ask() {
	q := &s.questions
	out := len(q.askers) - len(q.waiting)
	turn := min(maxAsking-out, len(q.waiting))
	s.effects.Ask, q.waiting = slices.Clone(q.waiting[:turn]), q.waiting[turn:]
}

// Answered ends an Ask, with a reply or a void, with a bad reply, or with neither.
func (s *Shim) Answered(call string, reply *wire.Reply, bad *wire.BadReply) {
	c := s.questions.askers[call]
	delete(s.questions.askers, call)
	if reply != nil {
		c.outbox.add(&wire.Command{Kind: &wire.Command_Reply{Reply: reply}})
	} else if bad != nil {
		c.outbox.add(&wire.Command{Kind: &wire.Command_BadReply{BadReply: bad}})
	}
}
