package shim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

const (
	// A system that leaves busyCalls in a row unanswered counts as silent after Silence,
	// without waiting for a call's whole time.
	busyCalls = 16
	// maxUnasked bounds a burst of replies that nobody asked for.
	maxUnasked = 1024
	// lateReplyTime is how long a reply is waited for, while its system is at work. One
	// that is hung is waited for without end, since it answers when it wakes.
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
	// hung says that the system has gone silent, and wokeAt is when that last ended.
	hung   bool
	wokeAt time.Duration
	// lastHeard is the connection that the latest reply came on, if that had been replaced by then.
	lastHeard *connection
	// silentAt is when a connection last went silent, and repliedAt when any last had a reply.
	silentAt, repliedAt time.Duration
	// servedUntil is when the latest call that has been answered was sent.
	servedUntil time.Duration
	// unasked counts the unasked replies that were reported, less one for each call since. It is bounded,
	// so that a system that repeats itself can't flood the cell's log, however often it reconnects.
	unasked int
}

type connection struct {
	number     uint64
	unanswered map[string]sentCall
	// awaited has the calls that were both made and settled here, and have had one answer, with when
	// that came. The other may still come: a system can call a slow call void, and then perform it.
	awaited map[string]time.Duration
	// senders has, for each cell that calls' ids have named, the cells that sent those calls. A
	// deferred call keeps its id when its tenant moves, so they may be others.
	senders map[string][]*cell
	// unheard calls have been sent since the last reply, the first at unheardSince.
	unheard      int
	unheardSince time.Duration
	// askedTwice counts the calls that may rightly get a second answer, because they
	// were settled here while still unanswered.
	askedTwice int
	// garbledAt is when garbage that names no call last came. It is zero once no call
	// can be blamed for that any more.
	garbledAt time.Duration
	// keepUntil leaves time for a second reply to follow a late one. A slow call is the
	// kind that a proxy retries.
	keepUntil time.Duration
	// silent says that it was given up as silent, and that the system has not replied since.
	silent bool
}

type sentCall struct {
	cell   *cell
	sentAt time.Duration
	// ticket is zero unless the call itself went on this connection. questions counts the times
	// that the system has been asked there to settle it.
	ticket    ticket
	questions int
	// repliedBadly keeps a system that repeats itself from flooding the cell's log.
	repliedBadly bool
}

func (s *Shim) dial() {
	if o := &s.outside; o.current == nil && !o.dialing && !s.leaving && s.now >= o.dialAt && s.now >= o.silentAt+s.probeGap() {
		s.makeRoom()
		o.dialed++
		o.dialing, o.dialAt, s.effects.Dial = true, s.now+s.heartbeatInterval(), o.dialed
	}
}

// Connected says that a Dial has succeeded.
func (s *Shim) Connected(number uint64) {
	o := &s.outside
	o.dialing, o.current = false, &connection{
		number: number, unanswered: map[string]sentCall{}, awaited: map[string]time.Duration{}, senders: map[string][]*cell{},
	}
	o.connections = append(o.connections, o.current)
}

// Disconnected says that a Dial has failed or a connection has ended. It reports whether that
// was the one for new calls.
func (s *Shim) Disconnected(number uint64) (current bool) {
	o := &s.outside
	current = number == o.dialed && (o.dialing || o.current != nil)
	// Between two connections, the end of one that was kept for its replies is the only sign. A worn set
	// of sockets that is owed none ends by the shim's own doing.
	if kept, _, _ := o.find(number, ""); current || kept != nil && len(kept.unanswered) > 0 && o.current == nil {
		for _, c := range s.cells {
			c.afterRestart = max(c.latest.number, c.opened) + 1
		}
	}
	if current {
		o.dialing, o.dialAt = false, s.now+s.heartbeatInterval()
		s.retireCurrent(false)
		s.stopBlocking()
	}
	o.connections = slices.DeleteFunc(o.connections, func(conn *connection) bool { return conn.number == number })
	return current
}

// Worn says that a connection should get no more calls. Unlike its end, that puts
// none in doubt: it is kept until those that it has are answered.
func (s *Shim) Worn(number uint64) {
	if o := &s.outside; o.current != nil && o.current.number == number {
		s.retireCurrent(true)
	}
}

// retireCurrent ends the epochs with their connection: calls on the next one
// could pass those that are still on their way on this.
func (s *Shim) retireCurrent(repliesExpected bool) {
	if o := &s.outside; o.current != nil {
		s.effects.Retire, o.current = append(s.effects.Retire, o.current.number), nil
	}
	for _, c := range s.cells {
		c.closeEpoch(repliesExpected)
	}
}

func (s *Shim) hangUp(conn *connection) {
	s.effects.HangUp = append(s.effects.HangUp, conn.number)
	s.outside.connections = slices.DeleteFunc(s.outside.connections, func(other *connection) bool { return other == conn })
}

func (s *Shim) send(c *cell, number uint64, vote *batch.Vote) {
	conn, settling := s.outside.current, len(vote.Request) == 0
	c.epoch.sent, c.epoch.sentAt = c.epoch.sent+1, s.now
	invariant.Assert(number == c.epoch.sent, "an epoch's calls are forwarded once each, in order and with no gap")
	invariant.Assert(conn == c.epoch.connection, "an epoch's calls all go on one connection")
	switch t := (ticket{vote, c.epoch.secret, number}); {
	case c.isPast(vote.DeadlineMs) && vote.IsQuestion():
	case c.isPast(vote.DeadlineMs):
		c.handBack(t, &wire.Unsent{Late: true})
	case settling && vote.Apart && s.couldStopCalls(vote.Call):
		s.questions.add(c, vote.Call, s.now)
	default:
		s.write(c, t)
	}
}

// write puts a call or a question on the current connection.
func (s *Shim) write(c *cell, t ticket) {
	conn, vote, settling := s.outside.current, t.vote, t.vote.IsQuestion()
	call, owed := conn.unanswered[vote.Call]
	if settling && owed {
		conn.askedTwice++
	}
	if settling {
		call.questions++
		s.questions.suspects[vote.Call] = s.now
	} else {
		call.ticket = t
	}
	call.cell, call.sentAt, call.repliedBadly = c, s.now, false
	conn.unanswered[vote.Call] = call
	if origin := originOf(vote.Call); !slices.Contains(conn.senders[origin], c) {
		conn.senders[origin] = append(conn.senders[origin], c)
	}
	s.outside.unasked = max(s.outside.unasked-1, 0)
	if conn.unheard++; conn.unheard == 1 {
		conn.unheardSince = s.now
	}
	s.effects.On, s.effects.Forward = conn.number, append(s.effects.Forward, vote)
}

// FromOutside takes a reply, or with no body the word that a call is void. It reports
// whether that was to be expected. Of two answers to one question, the first stands.
func (s *Shim) FromOutside(number uint64, reply *wire.Reply) (expected bool) {
	conn, call, asked := s.outside.find(number, reply.Call)
	if !asked || reply.Unasked {
		return conn == nil || s.takeUnasked(conn, reply)
	}
	if len(reply.Body) == 0 && call.questions == 0 {
		s.BadReply(number, &wire.BadReply{Call: reply.Call}) // Only settle can void a call.
		return false
	}
	delete(conn.unanswered, reply.Call)
	if call.ticket.vote != nil && call.questions > 0 {
		conn.awaited[call.ticket.vote.Call] = s.now
	}
	if s.outside.lastHeard = conn; conn == s.outside.current {
		s.outside.lastHeard = nil
	}
	delete(s.questions.unheard, reply.Call)
	delete(s.questions.suspects, reply.Call)
	conn.unheard, s.outside.repliedAt, s.outside.servedUntil = 0, s.now, max(s.outside.servedUntil, call.sentAt)
	if s.now-call.sentAt > s.Call {
		conn.keepUntil = s.now + 2*s.Call
	}
	if o := &s.outside; o.hung {
		o.hung, o.wokeAt = false, s.now
		for _, conn := range o.connections {
			conn.silent = false
		}
	}
	call.cell.outbox.addReply(reply, s.shortName(call))
	return true
}

// originOf returns the cell that a call's id names.
func originOf(call string) string {
	origin, _, _ := strings.Cut(call, ":")
	return origin
}

// systemOf returns the system that a call's id names, or "" if the id is cut short.
func systemOf(call string) string {
	parts := strings.Split(call, ":")
	if len(parts) != 6 {
		return ""
	}
	system, _, _ := strings.Cut(parts[4], ".")
	return system
}

// takeUnasked reports a reply that its connection did not owe. It may prove that a call
// was performed twice, or after it was called void, and only the cell can tell. An id that
// is not of this system proves nothing, and a cell would take it for a thief's.
func (s *Shim) takeUnasked(conn *connection, reply *wire.Reply) (expected bool) {
	origin := originOf(reply.Call)
	ours := systemOf(reply.Call) == s.System && (conn.senders[origin] != nil || slices.Contains(s.Cells, origin))
	if ours && len(reply.Body) > 0 && s.outside.unasked < maxUnasked {
		s.outside.unasked++
		for i, c := range s.cells {
			if s.Cells[i] == origin || slices.Contains(conn.senders[origin], c) {
				c.outbox.add(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: reply.Call, Body: reply.Body, Unasked: true}}})
			}
		}
	}
	if expected = conn.askedTwice > 0; expected {
		conn.askedTwice--
	}
	return expected
}

// BadReply takes the news of a reply that was too long or malformed, and that may name
// no call. It shows that the connection works. A good reply may still follow.
func (s *Shim) BadReply(number uint64, bad *wire.BadReply) {
	conn, call, asked := s.outside.find(number, bad.Call)
	if conn != nil {
		conn.unheard = 0
	}
	if conn != nil && bad.Call == "" {
		conn.garbledAt = s.now
	}
	if asked && !call.repliedBadly {
		call.repliedBadly = true
		conn.unanswered[bad.Call], s.questions.suspects[bad.Call] = call, s.now
		call.cell.outbox.add(&wire.Command{Kind: &wire.Command_BadReply{BadReply: bad}})
	} else if conn != nil && len(bad.Abridged) > 0 {
		s.takeUnasked(conn, &wire.Reply{Call: bad.Call, Body: bad.Abridged})
	}
}

// blameGarbage takes garbage that named no call for the reply of each call that was out
// when it came, and that nothing else has answered in time. Otherwise the cell would
// take such a call for a sign that its system is away.
func (s *Shim) blameGarbage(conn *connection) {
	suspects := false
	for _, id := range slices.Sorted(maps.Keys(conn.unanswered)) {
		call := conn.unanswered[id]
		switch waited := s.now - call.sentAt; {
		case call.repliedBadly || call.sentAt > conn.garbledAt:
		case waited >= s.Call || call.questions > 0 && waited >= s.Silence:
			s.BadReply(conn.number, &wire.BadReply{Call: id})
			s.effects.Blamed = append(s.effects.Blamed, id)
		default:
			suspects = true
		}
	}
	if !suspects {
		conn.garbledAt = 0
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
	for _, conn := range o.connections {
		if !s.hasGoneSilent(conn) {
			continue
		}
		if o.hung, o.silentAt, conn.silent = true, s.now, true; conn == o.current {
			s.retireCurrent(false)
			s.stopBlocking()
		}
	}
	sweep := s.now >= o.sweepAt && !o.hung && s.now >= o.wokeAt+lateReplyTime
	if sweep {
		o.sweepAt = s.now + lateReplyTime/10
		maps.DeleteFunc(s.questions.suspects, func(_ string, at time.Duration) bool { return s.now-at > lateReplyTime })
	}
	for _, conn := range slices.Clone(o.connections) {
		if conn.garbledAt > 0 {
			s.blameGarbage(conn)
		}
		if sweep {
			maps.DeleteFunc(conn.unanswered, func(_ string, call sentCall) bool { return s.now-call.sentAt > lateReplyTime })
			maps.DeleteFunc(conn.awaited, func(_ string, at time.Duration) bool { return s.now-at > lateReplyTime })
		}
		if conn != o.current && conn.owed() == 0 && s.now >= conn.keepUntil {
			s.hangUp(conn)
		}
	}
}
