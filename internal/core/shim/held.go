package shim

import (
	"slices"
	"time"
)

const (
	// A connection that went silent is kept, because a late reply is the only
	// thing that can clear a doubt without anyone's help. A system that hangs costs
	// one for each probe. So once it has had eagerConnections, every other one doubles the wait
	// for the next, and the rest last it for days.
	maxConnections   = 64
	eagerConnections = 32
	// maxHeldSockets bounds the sockets on which old connections wait for their replies, so
	// that there are always descriptors left for a new one.
	maxHeldSockets = 2048
)

// owed counts the calls of which something may still come.
func (conn *connection) owed() int { return len(conn.unanswered) + len(conn.awaited) }

// stopBlocking follows the silence, refusal or end of the current connection. If the system has answered only
// on an old one, it may serve one at a time. That one must not then be kept for calls that have had an answer.
func (s *Shim) stopBlocking() {
	if old := s.outside.lastHeard; old != nil && s.Sockets == 0 {
		clear(old.awaited)
	}
}

// hasGoneSilent also looks at a connection that has been replaced, unless the system has replied
// on another meanwhile. Over HTTP an overdue call wears its connection before that is silent.
func (s *Shim) hasGoneSilent(conn *connection) bool {
	if o := &s.outside; conn.unheard == 0 || conn.silent || conn != o.current && o.repliedAt > conn.unheardSince {
		return false
	}
	quiet := s.now - conn.unheardSince
	return quiet > s.Call || quiet > s.Silence && conn.unheard >= busyCalls
}

// probeGap is how long a hung system is left alone, so that no connection on which it may yet
// reply has to be closed. A reply or a restart ends the wait. If it can settle, no reply is lost
// with its connection.
func (s *Shim) probeGap() time.Duration {
	silent := 0
	for _, conn := range s.outside.connections {
		if conn.silent {
			silent++
		}
	}
	if s.Settle || silent < eagerConnections {
		return 0
	}
	return s.Call << ((silent - eagerConnections) / 2)
}

// MaxSockets is the most that a shim keeps open to its system, if a connection has that many
// for calls, or none.
func MaxSockets(sockets int) int {
	if sockets == 0 {
		return maxConnections + maxAsking
	}
	return min(maxConnections*sockets, maxHeldSockets) + sockets
}

// makeRoom gives up old connections if there are too many: first those that the system has
// passed over while it answered on others, and of those the ones that are owed least.
func (s *Shim) makeRoom() {
	for o := &s.outside; ; {
		held := 0
		for _, conn := range o.connections {
			held += min(conn.owed(), s.Sockets)
		}
		if len(o.connections) < maxConnections && held <= maxHeldSockets {
			return
		}
		spare := slices.DeleteFunc(slices.Clone(o.connections), func(conn *connection) bool { return conn.silent })
		if len(spare) == 0 {
			spare = o.connections
		}
		s.hangUp(slices.MinFunc(spare, func(a, b *connection) int { return len(a.unanswered) - len(b.unanswered) }))
	}
}
