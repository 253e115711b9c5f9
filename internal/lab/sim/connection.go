package sim

import (
	"time"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A connection joins a shim to its system. Like TCP it keeps the order of lines,
// and what was written can still be read after the writer is gone.
type connection struct {
	system          *system
	instance        *instance
	shim            *shimNode
	shimIncarnation int
	number          uint64
	// question is the call that it was made to settle, until that has ended. It then has no number.
	question string

	unread       []*batch.Vote
	stalledUntil time.Duration
	// closed says that the shim has let go of it, and dead that the system has.
	closed, dead bool
}

func (c *connection) write(line *batch.Vote) {
	if c.closed || c.dead {
		return
	}
	c.unread = append(c.unread, line)
	c.system.after(c.system.w.hop(), c.readOne)
}

func (c *connection) readOne() {
	if wait := c.stalledUntil - c.system.w.now; wait > 0 {
		c.system.after(wait+c.system.w.hop(), c.readOne)
	} else if !c.system.serves(c) {
		c.system.after(10*ms, c.readOne)
	} else if len(c.unread) > 0 {
		c.read()
	}
}

func (c *connection) readAll() {
	for len(c.unread) > 0 {
		c.read()
	}
}

func (c *connection) read() {
	line := c.unread[0]
	c.unread = c.unread[1:]
	if c.closed {
		c.system.w.reached["line arrived after its sender had gone"]++
	}
	if c.system.vendor != nil {
		c.system.serve(c, line)
	} else {
		c.system.receive(c, line)
	}
}

func (c *connection) stall(duration time.Duration) {
	c.system.w.logf("connection %d of %s stalls for %v", c.number, c.shim, duration)
	c.stalledUntil = max(c.stalledUntil, c.system.w.now+duration)
}

// reply with no body says that the call is void.
func (c *connection) reply(call string, body []byte) {
	s := c.system
	if s.mute {
		return
	}
	if len(body) > 0 {
		c.instance.replies++
		s.repliedTo[call] = true
	}
	badLine := s.badLine(call, body)
	c.tellShim(func() {
		switch {
		case c.closed:
		case badLine != nil:
			c.takeLine(badLine)
		default:
			c.take(&wire.Reply{Call: call, Body: body})
			if len(body) > 0 && (s.w.setup.guessing || s.w.setup.retrying) {
				s.w.hearings[call] = append(s.w.hearings[call], hearing{c.shim, c.shim.incarnation, body})
			}
		}
	})
}

func (c *connection) take(reply *wire.Reply) {
	if c.question == "" {
		c.shim.core.FromOutside(c.number, reply)
	} else {
		c.endQuestion(reply, nil)
	}
}

func (c *connection) takeBad(bad *wire.BadReply) {
	if c.question == "" {
		c.shim.core.BadReply(c.number, bad)
	} else {
		bad.Call = c.question
		c.endQuestion(nil, bad)
	}
}

func (c *connection) endQuestion(reply *wire.Reply, bad *wire.BadReply) {
	switch {
	case c.question == "":
		return
	case reply == nil && bad == nil:
		c.shim.core.Unheard(shim.Question{Instance: c.instance.id(), Call: c.question})
	default:
		c.shim.core.Answered(shim.Question{Instance: c.instance.id(), Call: c.question}, reply, bad)
	}
	delete(c.shim.asking, c.question)
	c.question, c.closed = "", true
}

func (c *connection) tellShim(input func()) {
	if c.shim.incarnation == c.shimIncarnation {
		c.shim.after(c.system.w.hop(), input)
	}
}

func (c *connection) hangUp() { c.closed = true }

// sever closes it so that only some first part of what is unread ever arrives,
// and that perhaps much later.
func (c *connection) sever() {
	if c.closed {
		return
	}
	w := c.system.w
	c.closed = true
	if w.chance(0.3) {
		c.unread = c.unread[:w.random.IntN(len(c.unread)+1)]
	}
	if len(c.unread) > 0 && !w.healed && w.chance(0.7) {
		c.stall(w.spread(10*ms, 3*time.Second))
	}
}

// reset breaks the connection, and lets the shim know.
func (c *connection) reset() {
	if !c.closed {
		c.sever()
		c.system.hasHungUp = true
		c.tellShim(func() { c.shim.core.Disconnected(c.number) })
	}
}
