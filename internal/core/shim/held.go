package shim

import (
	"slices"
	"time"
)

const (
	// A connection that went silent is kept, because a late reply is the only
	// thing that can clear a doubt without anyone's help. A system that hangs costs
	// one for each probe. So once it has had half of its share, every other one doubles the wait
	// for the next, and the rest last it for days.
	maxConnections = 64
	// maxHeldSockets bounds the sockets on which old connections wait for their replies, so that there are always
	// descriptors left for new ones. The instances that are in trouble have equal shares, of one connection at least.
	maxHeldSockets = 2048
)

// owed counts the calls of which something may still come.
func (conn *connection) owed() int { return conn.unanswered.count + len(conn.awaited) }

// kept returns the connections that get no more calls. The current one is always the newest.
func (in *instance) kept() []*connection {
	o := &in.outside
	if o.current != nil {
		return o.connections[:len(o.connections)-1]
	}
	return o.connections
}

// share is how many sockets the instance's old connections may hold.
func (in *instance) share() int {
	return max(maxHeldSockets/max(in.shim.sockets.troubled, 1), in.Sockets, 1)
}

// probeGap is how long a hung system is left alone, so that no connection on which it may yet
// reply has to be closed. A reply or a restart ends the wait. If it can settle, no reply is lost
// with its connection.
func (in *instance) probeGap() time.Duration {
	silent, eager := 0, (min(in.share(), maxConnections)+1)/2
	for _, conn := range in.outside.connections {
		if conn.silent {
			silent++
		}
	}
	if in.Settle || silent < eager {
		return 0
	}
	return in.Call << ((silent - eager) / 2)
}

// MaxSockets is the most that a shim keeps open to those instances.
func MaxSockets(instances []Instance) int {
	current, kept, asking, smallest := 0, 0, 0, maxHeldSockets
	for _, in := range instances {
		sockets := max(in.Sockets, 1)
		current, kept, smallest = current+sockets, kept+maxConnections*sockets, min(smallest, sockets)
		asking += maxAsking
	}
	return current + min(kept, maxHeldSockets+max(current-smallest, 0)) + min(asking, maxAllAsking)
}

// makeRoom leaves room for the connection that is about to be made.
func (in *instance) makeRoom() { in.keepToShare(1) }

// keepToShare gives up old connections if there are too many: first those that the system has
// passed over while it answered on others, and of those the ones that are owed least.
func (in *instance) keepToShare(more int) {
	for kept := in.kept(); len(kept) > 0; kept = in.kept() {
		held := 0
		for _, conn := range kept {
			held += max(min(conn.owed(), in.Sockets), 1)
		}
		if len(in.outside.connections)+more <= maxConnections && held <= in.share() {
			return
		}
		spare := slices.DeleteFunc(slices.Clone(kept), func(conn *connection) bool { return conn.silent })
		if len(spare) == 0 {
			spare = kept
		}
		in.hangUp(slices.MinFunc(spare, func(a, b *connection) int { return a.unanswered.count - b.unanswered.count }))
	}
}
