package connector

import (
	"cmp"
	"sync"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// A server closes a socket that has been idle for some time, and seldom says for how long.
// A call that is written just then gets no answer. Nothing proves that the server did not
// read it, so it is in doubt. Sockets must therefore be given up before the server does it.
//
// To learn how long they last costs no call: one socket that was given up is left open, as a
// canary, until the server closes it.
//
// A server may have no more workers than a set has sockets, and a canary keeps one of them.
// So the canaries come out of the set. One that is too small to spare them has none. It
// learns only when the server closes one of its own.

const (
	// assumedKeepAlive is far less than the 2 to 75 seconds of common servers.
	assumedKeepAlive = 400 * time.Millisecond
	// minKeepAlive is for a server that restarts, which closes sockets however briefly they were idle.
	minKeepAlive = 100 * time.Millisecond
	maxKeepAlive = 80 * time.Second
	// maxCanaries is one for each keepAlive of a Connector.
	maxCanaries = 2
	// looksAtACanary is about how often one is looked at while its age doubles.
	looksAtACanary = 16
)

func (c *Connector) keepsCanaries() bool { return CallSockets(c.System) < c.System.Sockets }

// CallSockets is how many sockets a set has, beside its canaries. It is zero for a protocol
// whose calls share one.
func CallSockets(system *config.System) int {
	if system.Protocol != config.ProtocolGo && system.Protocol != config.ProtocolOnce && system.Sockets >= 2*maxCanaries {
		return system.Sockets - maxCanaries
	}
	return system.Sockets
}

// keepAlive is what is known of how long a server lets a socket be idle.
type keepAlive struct {
	mu sync.Mutex
	// lasted is how long the latest socket that the server closed had been idle, or zero.
	lasted time.Duration
	// canarySince is when the canary fell idle, and zero if there is none.
	canarySince time.Time
	// survived is for how long the canary has been seen to be open. The time since then may have been a pause of this process.
	survived time.Duration
}

// safeIdle is how long a socket may be idle and still be given a call.
func (c *Connector) safeIdle(k *keepAlive) time.Duration { return c.knownIdle(k) * 3 / 4 }

// knownIdle is how long the server is taken to keep an idle socket.
func (c *Connector) knownIdle(k *keepAlive) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !c.keepsCanaries() { // Nothing would correct a guess that is too short.
		return max(cmp.Or(k.lasted, maxKeepAlive), assumedKeepAlive)
	}
	return max(cmp.Or(k.lasted, assumedKeepAlive), k.survived)
}

// keepCanary looks at one ever more rarely, until it ends. It teaches nothing before it has outlived what is known.
func (c *Connector) keepCanary(canary *idleSocket) {
	defer canary.Close()
	k := canary.keepAlive
	for open := true; open; {
		due := c.knownIdle(k) * (looksAtACanary + 1) / looksAtACanary
		select {
		case <-canary.stirred:
		case <-time.After(due - time.Since(canary.since)):
		}
		age := time.Since(canary.since)
		if open = canary.isOpen(); open || age <= due { // An end that is noticed later may have come long before.
			k.mu.Lock()
			k.survived = age
			k.mu.Unlock()
		}
	}
	c.noteEnd(canary)
}

// noteEnd takes an idle socket that has ended. That never lengthens what is known, since a pause may have hidden it.
func (c *Connector) noteEnd(socket *idleSocket) {
	k := socket.keepAlive
	lasted := min(time.Since(socket.since), c.knownIdle(k))
	k.mu.Lock()
	defer k.mu.Unlock()
	k.lasted = max(lasted, minKeepAlive)
	if k.canarySince.Equal(socket.since) {
		k.canarySince, k.survived = time.Time{}, 0
	}
}

func (k *keepAlive) hasCanary() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.canarySince.IsZero()
}

// adopt reports whether a socket that is no longer needed becomes the canary. If so, ended must follow.
func (k *keepAlive) adopt(idleSince time.Time) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.canarySince.IsZero() {
		return false
	}
	k.canarySince = idleSince
	return true
}
