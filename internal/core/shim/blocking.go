package shim

import (
	"cmp"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// An old connection is kept for the replies that it owes, and in case a call that has had one answer gets another.
// But a system may serve only one connection at a time, and that one would then block all later ones.
//
// A new connection's silence does not show that, since the system may merely hang. So the shim then asks a question
// on the old one. Only if that is answered, and the others stay silent even about the same call, is the old one in their way.

const (
	// So many failed connections in a row, which take about a second, suggest that a system allows only one.
	blockedDials = 16
	// It may also be finishing its slow calls before it stops, and is given so many times a call's time for that.
	drainCalls = 5
	// That question may be lost too. The wait for the next doubles so many times.
	maxOldDoublings = 6
)

// blocking is what a shim has seen since the connection for new calls last had a reply.
type blocking struct {
	// old is the connection that the latest answer came on, and call is what that was about.
	// Until there is one, it is the first that was given up.
	old  *connection
	call string
	// suspected says that a later one has gone unserved since the last heartbeat.
	suspected bool
	// asks counts the questions that old has been put, and askAt is when it may get the next.
	// Unless zero, answeredAt is when it has since answered.
	asks              int
	askAt, answeredAt time.Duration
	// failures counts the connections for new calls that were refused or ended.
	failures int
}

// noteRetired is for the connection for new calls, as it is given up.
func (conn *connection) noteRetired() {
	in := conn.instance
	if b := &in.outside.blocking; b.old == nil && in.Sockets == 0 && in.shim.sockets.open[conn.number] != nil {
		*b = blocking{old: conn, failures: b.failures}
	}
}

// noteServed follows each answer that the connection owed.
func (conn *connection) noteServed(call *sentCall) {
	in, b := conn.instance, &conn.instance.outside.blocking
	if conn.served = true; conn == in.outside.current || in.Sockets > 0 {
		*b = blocking{}
		return
	}
	if conn != b.old {
		*b = blocking{old: conn, failures: b.failures}
	}
	if b.call == "" {
		b.call = string(call.id)
	}
	if b.asks == 0 {
		return
	}
	if b.answeredAt == 0 && in.mayBeBlocked() {
		in.quizApart(call.stream, &batch.Vote{Call: b.call})
		in.stir()
	}
	b.answeredAt = in.shim.now
}

// suspectOldConnection follows each sign that a later one is not being served.
func (in *instance) suspectOldConnection() { in.outside.blocking.suspected = in.mayBeBlocked() }

// askOldConnection is for each heartbeat. Only during a Flush is that connection sure to outlast the question's sending.
func (in *instance) askOldConnection() {
	s, b := in.shim, &in.outside.blocking
	isDue := b.suspected && b.answeredAt == 0 && s.now >= b.askAt
	if b.suspected = false; !isDue || !in.mayBeBlocked() {
		return
	}
	id := b.topic()
	if id == "" {
		return
	}
	b.asks, b.askAt = b.asks+1, s.now+in.Call<<min(b.asks, maxOldDoublings)
	b.old.quizRetired(b.old.senders[0].stream, id)
}

// quizRetired puts a question on a connection that gets no more calls. It must be part of a Flush.
func (conn *connection) quizRetired(st *stream, id string) {
	s := conn.instance.shim
	call, owed := conn.unanswered.add(id, &s.spareCalls)
	if owed {
		conn.askedTwice++
	} else {
		call.stream, call.isQuiz = st, true
	}
	call.sentAt = s.now
	call.noteQuestion(s.now)
	s.effects.Forward = append(s.effects.Forward, Batch{conn.number, []*batch.Vote{{Call: id}}})
}

// topic returns a call that a question can't harm, or "": one that has been answered, or else one that a cell has asked about.
func (b *blocking) topic() string {
	if answered := cmp.Or(b.call, string(b.old.performed)); answered != "" {
		return answered
	}
	for call := range b.old.unanswered.all() {
		if id := string(call.id); call.questions > 0 || call.made() && !call.repliedBadly && b.old.instance.questions.suspects.has(id) {
			return id
		}
	}
	return ""
}

// mayBeBlocked reports whether the old connection is being kept for anything that may be given up.
func (in *instance) mayBeBlocked() bool {
	old := in.outside.blocking.old
	if old == nil || in.dropped || old.address != in.Address {
		return false
	}
	return len(old.awaited) > 0 || in.Settle && old.unanswered.count > 0
}

// noteFailure follows the refusal or end of the current connection. One alone may be any passing fault.
func (in *instance) noteFailure() {
	b := &in.outside.blocking
	if b.failures++; b.failures < blockedDials || !in.mayBeBlocked() {
		return
	}
	if b.call != "" {
		clear(b.old.awaited)
	}
	in.suspectOldConnection()
}

// stopBlocking gives up a connection that has shown itself to be in the way, and those that wait behind it
// and would each be so in turn. Their calls can be settled. No question's silence was its own fault.
func (in *instance) stopBlocking() {
	b := in.outside.blocking
	patience := in.Call
	if b.failures >= blockedDials {
		patience *= drainCalls
	}
	if !in.mayBeBlocked() || b.answeredAt == 0 || in.shim.now-b.answeredAt <= patience {
		return
	}
	for _, conn := range slices.Clone(in.kept()) {
		if conn == b.old || conn.number > b.old.number && !conn.served {
			in.hangUp(conn)
		}
	}
	in.questions.withdraw()
	clear(in.questions.suspects)
}
