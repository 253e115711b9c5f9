package shim

import (
	"slices"
	"time"
)

const (
	// maxDials is how many connections a shim begins in a heartbeat, so that the
	// start or the return of thousands of instances holds up no others.
	maxDials = 256
	// While no more than eagerDials instances are down, each is dialled again at once. More take longer
	// between tries, up to maxDialGap. One that has only just gone is still tried soon.
	eagerDials = 16
	maxDialGap = 5 * time.Second
)

// sockets is the connections of all the instances.
type sockets struct {
	// dialed is the last connection's number.
	dialed  uint64
	dialing map[uint64]*instance
	open    map[uint64]*connection
	// current counts the instances that have a connection for new calls, and asking the questions that are out apart.
	current, asking int
	// At the last heartbeat, down instances had no such connection, and troubled ones had others or needed them.
	down, troubled int
	// recentDials counts those since that heartbeat.
	recentDials int
}

func (in *instance) dial() {
	s, o := in.shim, &in.outside
	if o.current != nil || o.dialing != 0 || s.leaving {
		return
	}
	if s.sockets.recentDials == maxDials || s.now < max(o.dialAt, o.silentAt+in.probeGap()) {
		return
	}
	in.makeRoom()
	s.sockets.dialed++
	s.sockets.recentDials++
	o.dialing, o.dialAt = s.sockets.dialed, s.now+in.dialGap()
	s.sockets.dialing[o.dialing], s.effects.Dial = in, append(s.effects.Dial, Dial{o.dialing, in.ID})
}

// dialGap is the least wait for the next try, which a heartbeat then makes.
func (in *instance) dialGap() time.Duration {
	s := in.shim
	shared := min(s.heartbeatInterval()*time.Duration(s.sockets.down/eagerDials), maxDialGap)
	return max(s.heartbeatInterval()/2, min(shared, (s.now-in.outside.downSince)/2))
}

// Connected says that a Dial has succeeded.
func (s *Shim) Connected(number uint64) {
	in := s.sockets.dialing[number]
	if in == nil { // It was made to an address that the instance no longer has.
		s.effects.HangUp = append(s.effects.HangUp, number)
		return
	}
	in.endDial()
	o := &in.outside
	o.current = &connection{number: number, instance: in, address: in.Address, unanswered: owedCalls{spread: s.random.Uint64() | 1}}
	o.connections, s.sockets.open[number] = append(o.connections, o.current), o.current
	s.sockets.current++
	in.stir()
}

func (in *instance) endDial() {
	delete(in.shim.sockets.dialing, in.outside.dialing)
	in.outside.dialing = 0
}

// Disconnected says that a Dial has failed or a connection has ended. It reports whether that
// was the one for new calls.
func (s *Shim) Disconnected(number uint64) (current bool) {
	in, conn := s.sockets.dialing[number], s.sockets.open[number]
	if conn != nil {
		in = conn.instance
		in.forget(conn)
	} else if in == nil {
		return false
	}
	o := &in.outside
	current = conn == nil || conn == o.current
	// Between two connections, the end of one that was kept for its replies is the only sign. A worn set
	// of sockets that is owed none ends by the shim's own doing.
	if current || conn.unanswered.count > 0 && o.current == nil {
		for _, st := range in.streams {
			st.afterRestart = max(st.latest.number, st.opened) + 1
		}
	}
	if current {
		in.endDial()
		in.retireCurrent(false)
		in.noteFailure()
		o.dialAt = s.now + in.dialGap()
	}
	in.stir()
	return current
}

// Worn says that a connection should get no more calls. Unlike its end, that puts
// none in doubt: it is kept until those that it has are answered.
func (s *Shim) Worn(number uint64) {
	if conn := s.sockets.open[number]; conn != nil && conn == conn.instance.outside.current {
		conn.instance.retireCurrent(true)
	}
}

// startAfresh gives up the connection for new calls, the questions that have yet to leave, and any wait that its system had earned.
func (in *instance) startAfresh() {
	in.endDial()
	in.questions.withdraw()
	in.retireCurrent(true)
	in.wake()
	in.outside.dialAt, in.outside.downSince = 0, in.shim.now
}

// retireCurrent ends the epochs with their connection: calls on the next one
// could pass those that are still on their way on this.
func (in *instance) retireCurrent(repliesExpected bool) {
	if s, o := in.shim, &in.outside; o.current != nil {
		o.current.noteRetired()
		s.effects.Retire, o.current, o.downSince = append(s.effects.Retire, o.current.number), nil, s.now
		s.sockets.current--
	}
	for _, st := range in.streams {
		st.closeEpoch(repliesExpected)
	}
	in.stir()
}

func (in *instance) hangUp(conn *connection) {
	in.shim.effects.HangUp = append(in.shim.effects.HangUp, conn.number)
	in.forget(conn)
}

func (in *instance) forget(conn *connection) {
	delete(in.shim.sockets.open, conn.number)
	if b := &in.outside.blocking; b.old == conn {
		*b = blocking{failures: b.failures}
	}
	in.outside.connections = slices.DeleteFunc(in.outside.connections, func(other *connection) bool { return other == conn })
}
