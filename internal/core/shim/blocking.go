package shim

import (
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// An old connection is kept in case a call that has had one answer gets another. But a system may serve only one
// connection at a time, and that one would then block all later ones.
//
// A new connection's silence does not show that, since the system may merely hang. So the shim then asks a question
// on the old one. Only if that is answered, and the others stay silent, is the old one in their way.

// So many failed connections in a row, which take about a second, suggest that a system allows only one.
const blockedDials = 16

// blocking is what a shim has seen since the connection for new calls last had a reply.
type blocking struct {
	// old is the connection that the latest answer came on, or nil. call is what that was about.
	old  *connection
	call string
	// asked says that old has been asked about it again. Unless zero, answeredAt is when it then answered.
	asked      bool
	answeredAt time.Duration
	// failures counts the connections for new calls that were refused or ended.
	failures int
}

// noteServed follows each answer that the connection owed.
func (conn *connection) noteServed(call string) {
	in := conn.instance
	switch b := &in.outside.blocking; {
	case conn == in.outside.current, in.Sockets > 0:
		*b = blocking{}
	case conn != b.old:
		*b = blocking{old: conn, call: strings.Clone(call), failures: b.failures}
	case b.asked:
		b.answeredAt = in.shim.now
	}
}

// askOldConnection follows the silence of the current one.
func (in *instance) askOldConnection() {
	s, b := in.shim, &in.outside.blocking
	if b.asked || !in.mayBeBlocked() {
		return
	}
	b.asked = true
	call, _ := b.old.unanswered.add(b.call, &s.spareCalls)
	call.stream, call.sentAt, call.questions, call.isQuiz = b.old.senders[0].stream, s.now, 1, true
	s.effects.Forward = append(s.effects.Forward, Batch{b.old.number, []*batch.Vote{{Call: b.call}}})
}

// mayBeBlocked reports whether the connection that answered last is being kept for second answers.
func (in *instance) mayBeBlocked() bool {
	old := in.outside.blocking.old
	return old != nil && len(old.awaited) > 0
}

// noteFailure follows the refusal or end of the current connection. One alone may be any passing fault.
func (in *instance) noteFailure() {
	in.outside.blocking.failures++
	in.stopBlocking()
}

// stopBlocking gives up the second answers on a connection that has shown itself to be in the way.
func (in *instance) stopBlocking() {
	if !in.mayBeBlocked() {
		return
	}
	b := &in.outside.blocking
	servedAlone := b.answeredAt > 0 && in.shim.now-b.answeredAt > in.Call
	if servedAlone || b.failures >= blockedDials {
		clear(b.old.awaited)
	}
}
