package shim

import (
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

const (
	// A system that leaves busyCalls in a row unanswered counts as silent after Silence,
	// without waiting for a call's whole time.
	busyCalls = 16
	// lateReplyTime is how long a reply is waited for, while its system is at work. One
	// that is hung is waited for without end, since it answers when it wakes.
	lateReplyTime = 10 * time.Minute
)

// watchOutside is a heartbeat's look at the connections.
func (s *Shim) watchOutside() {
	s.sockets.down, s.sockets.troubled, s.sockets.recentDials = 0, 0, 0
	for _, in := range s.roster.watched {
		if in.outside.current == nil {
			s.sockets.down++
		}
		if len(in.kept()) > 0 || len(in.questions.askers) > 0 {
			s.sockets.troubled++
		}
	}
	for in := range s.fetching(s.roster.watched) {
		in.noteSilence()
		in.putDeferred()
		in.recallQuestions()
		in.askOldConnection()
		in.stopBlocking()
		in.letGo()
		if in.outside.current == nil || len(in.questions.waiting) > 0 || in.isChallenged() || in.isDrilling() {
			in.stir()
		}
	}
}

// outsideAtRest reports whether time alone can change nothing about the connections.
func (in *instance) outsideAtRest() bool {
	current := in.outside.current
	if len(in.kept()) > 0 || in.isChallenged() || in.isDrilling() {
		return false
	}
	if current == nil {
		return !in.wanted()
	}
	return current.owed() == 0 && current.garbledAt == 0
}

// noteSilence gives up on a connection that takes calls and returns nothing.
// Every further call would end in doubt, where one held back is merely late.
func (in *instance) noteSilence() {
	o := &in.outside
	for _, conn := range o.connections {
		if !in.hasGoneSilent(conn) {
			continue
		}
		if o.hung, o.silentAt, conn.silent = true, in.shim.now, true; conn == o.current {
			in.suspectOldConnection()
			in.retireCurrent(false)
		}
	}
}

// hasGoneSilent also looks at a connection that has been replaced, unless the system has replied
// on another meanwhile. Over HTTP an overdue call wears its connection before that is silent.
func (in *instance) hasGoneSilent(conn *connection) bool {
	if o := &in.outside; conn.unheard == 0 || conn.silent || conn != o.current && o.repliedAt > conn.unheardSince {
		return false
	}
	quiet := in.shim.now - conn.unheardSince
	return quiet > conn.patience() || quiet > in.Silence && conn.unheard >= busyCalls
}

// wake ends a silence, if there is one.
func (in *instance) wake() {
	if o := &in.outside; o.hung {
		o.hung, o.wokeAt = false, in.shim.now
		for _, conn := range o.connections {
			conn.silent = false
		}
		in.stir()
	}
}

// letGo forgets the calls that are past hope, and hangs up the connections that are of no more use.
func (in *instance) letGo() {
	s, o := in.shim, &in.outside
	if s.now >= o.sweepAt && !o.hung && s.now >= o.wokeAt+lateReplyTime {
		o.sweepAt = s.now + lateReplyTime/10
		in.sweep()
	}
	for _, conn := range o.connections {
		if conn.unanswered.trim(); conn.garbledAt > 0 {
			conn.blameGarbage()
		}
	}
	for _, conn := range slices.Clone(in.kept()) {
		if conn.owed() == 0 && s.now >= conn.keepUntil {
			in.hangUp(conn)
		}
	}
	in.keepToShare(0)
}

func (in *instance) sweep() {
	s := in.shim
	tooLate := func(_ string, at time.Duration) bool { return s.now-at > lateReplyTime }
	maps.DeleteFunc(in.questions.suspects, tooLate)
	for _, conn := range in.outside.connections {
		maps.DeleteFunc(conn.awaited, tooLate)
		maps.DeleteFunc(conn.passed, tooLate)
		for call := range conn.unanswered.all() {
			if tooLate("", call.sentAt) {
				conn.unanswered.remove(call, &s.spareCalls)
			}
		}
	}
}

// blameGarbage takes garbage that named no call for the reply of each call that was out
// when it came, and that nothing else has answered in time. Otherwise the cell would
// take such a call for a sign that its system is away.
func (conn *connection) blameGarbage() {
	in, s, suspects := conn.instance, conn.instance.shim, false
	for call := range conn.unanswered.all() {
		switch waited := s.now - call.sentAt; {
		case call.repliedBadly || call.sentAt > conn.garbledAt:
		case waited >= in.Call || call.questions > 0 && waited >= in.Silence:
			s.BadReply(conn.number, &wire.BadReply{Call: string(call.id)})
			s.effects.Blamed = append(s.effects.Blamed, string(call.id))
		default:
			suspects = true
		}
	}
	if !suspects {
		conn.garbledAt = 0
	}
}

func (in *instance) expectsAReply() bool {
	for _, conn := range in.outside.connections {
		for call := range conn.unanswered.all() {
			if in.shim.now-call.sentAt < in.Call {
				return true
			}
		}
	}
	return false
}
