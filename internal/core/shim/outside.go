package shim

import (
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// busyCalls unanswered in a row are not bad luck: the system has gone silent.
	busyCalls = 16
	// A connection that went silent is kept, because a late reply is the only
	// thing that can clear a doubt without anyone's help. A system that hangs costs
	// one each time that a call's time is up, so these last it three minutes.
	maxConnections = 64
	// lateReplyTime is how long a reply is waited for.
	lateReplyTime = 10 * time.Minute
)

// outside is the shim's connections to the outside system.
type outside struct {
	// current is the one that open epochs use. It is nil between connections.
	current     *connection
	connections []*connection
	dialed      uint64
	dialing     bool
	dialAt      time.Duration
	sweepAt     time.Duration
}

type connection struct {
	number     uint64
	unanswered map[string]sentCall
	// unheard calls have been sent since the last reply, the first at unheardSince.
	unheard      int
	unheardSince time.Duration
	// askedTwice counts the calls that may rightly get a second answer, because they
	// were settled here while still unanswered.
	askedTwice int
}

type sentCall struct {
	cell     *cell
	sentAt   time.Duration
	settling bool
	// repliedBadly keeps a system that repeats itself from flooding the cell's log.
	repliedBadly bool
}

func (s *Shim) dial() {
	if o := &s.outside; o.current == nil && !o.dialing && !s.leaving && s.now >= o.dialAt {
		o.dialed++
		o.dialing, s.effects.Dial = true, o.dialed
	}
}

// Connected says that a Dial has succeeded.
func (s *Shim) Connected(number uint64) {
	o := &s.outside
	o.dialing, o.current = false, &connection{number: number, unanswered: map[string]sentCall{}}
	if len(o.connections) == maxConnections {
		s.hangUp(slices.MinFunc(o.connections, func(a, b *connection) int { return len(a.unanswered) - len(b.unanswered) }))
	}
	o.connections = append(o.connections, o.current)
}

// Disconnected says that a Dial has failed or a connection has ended.
func (s *Shim) Disconnected(number uint64) {
	o := &s.outside
	if number == o.dialed {
		o.dialing, o.dialAt = false, s.now+s.heartbeatInterval()
		s.abandonCurrent()
	}
	o.connections = slices.DeleteFunc(o.connections, func(conn *connection) bool { return conn.number == number })
}

// Worn says that a connection should get no more calls. Unlike its end, that puts
// none in doubt: it is kept until those that it has are answered.
func (s *Shim) Worn(number uint64) {
	if o := &s.outside; o.current != nil && o.current.number == number {
		o.current, o.dialAt = nil, s.now+s.heartbeatInterval()
		for _, c := range s.cells {
			c.closeEpoch(true)
		}
	}
}

// abandonCurrent ends the epochs with their connection: calls on the next one
// could pass those that are still on their way on this.
func (s *Shim) abandonCurrent() {
	s.outside.current = nil
	for _, c := range s.cells {
		c.closeEpoch(false)
	}
}

func (s *Shim) hangUp(conn *connection) {
	s.effects.HangUp = append(s.effects.HangUp, conn.number)
	s.outside.connections = slices.DeleteFunc(s.outside.connections, func(other *connection) bool { return other == conn })
}

func (s *Shim) send(c *cell, number uint64, vote *wire.Vote) {
	conn, settling := s.outside.current, len(vote.Request) == 0
	c.epoch.sent++
	invariant.Assert(number == c.epoch.sent, "an epoch's calls are forwarded once each, in order and with no gap")
	invariant.Assert(conn == c.epoch.connection, "an epoch's calls all go on one connection")
	if settling && conn.unanswered[vote.Call].cell != nil {
		conn.askedTwice++
	}
	conn.unanswered[vote.Call] = sentCall{cell: c, sentAt: s.now, settling: settling}
	if conn.unheard++; conn.unheard == 1 {
		conn.unheardSince = s.now
	}
	s.effects.On, s.effects.Forward = conn.number, append(s.effects.Forward, vote)
}

// FromOutside takes a reply, or with no body the word that a call is void. It reports
// whether that was to be expected. Of two answers to one question, the first stands.
func (s *Shim) FromOutside(number uint64, reply *wire.Reply) (expected bool) {
	conn, call, asked := s.outside.find(number, reply.Call)
	if !asked && conn != nil && conn.askedTwice > 0 {
		conn.askedTwice--
		return true
	}
	if !asked {
		return conn == nil
	}
	if len(reply.Body) == 0 && !call.settling {
		s.BadReply(number, &wire.BadReply{Call: reply.Call}) // Only settle can void a call.
		return false
	}
	delete(conn.unanswered, reply.Call)
	conn.unheard = 0
	call.cell.outbox.add(&wire.Command{Kind: &wire.Command_Reply{Reply: reply}})
	return true
}

// BadReply takes the news of a reply that was too long or malformed, and that may name
// no call. It shows that the connection works. A good reply may still follow.
func (s *Shim) BadReply(number uint64, bad *wire.BadReply) {
	conn, call, asked := s.outside.find(number, bad.Call)
	if conn != nil {
		conn.unheard = 0
	}
	if asked && !call.repliedBadly {
		call.repliedBadly = true
		conn.unanswered[bad.Call] = call
		call.cell.outbox.add(&wire.Command{Kind: &wire.Command_BadReply{BadReply: bad}})
	}
}

// find returns a connection, unless it has ended, and the call if it is unanswered there.
func (o *outside) find(number uint64, id string) (conn *connection, call sentCall, asked bool) {
	for _, conn := range o.connections {
		if conn.number == number {
			call, asked = conn.unanswered[id]
			return conn, call, asked
		}
	}
	return nil, call, false
}

// watchOutside gives up on a connection that takes calls and returns nothing.
// Every further call would end in doubt, where one held back is merely late.
func (s *Shim) watchOutside() {
	o := &s.outside
	if conn := o.current; conn != nil && conn.unheard > 0 {
		if quiet := s.now - conn.unheardSince; quiet > s.Call || quiet > s.Silence && conn.unheard >= busyCalls {
			s.abandonCurrent()
		}
	}
	sweep := s.now >= o.sweepAt
	if sweep {
		o.sweepAt = s.now + lateReplyTime/10
	}
	for _, conn := range slices.Clone(o.connections) {
		if sweep {
			maps.DeleteFunc(conn.unanswered, func(_ string, call sentCall) bool { return s.now-call.sentAt > lateReplyTime })
		}
		if conn != o.current && len(conn.unanswered) == 0 {
			s.hangUp(conn)
		}
	}
}
