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
)

func (c *Connector) keepsCanaries() bool { return CallSockets(c.System) < c.System.Sockets }

// CallSockets is how many sockets a set has, beside its canaries. It is zero for a protocol
// whose calls share one.
func CallSockets(system *config.System) int {
	if system.Protocol != config.ProtocolGo && system.Sockets >= 2*maxCanaries {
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
}

// safeIdle is how long a socket may be idle and still be given a call.
func (c *Connector) safeIdle(k *keepAlive) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	known := cmp.Or(k.lasted, assumedKeepAlive)
	if !c.keepsCanaries() { // Nothing would correct a guess that is too short.
		known = max(cmp.Or(k.lasted, maxKeepAlive), assumedKeepAlive)
	}
	if !k.canarySince.IsZero() {
		known = max(known, time.Since(k.canarySince))
	}
	return known * 3 / 4
}

// ended notes the end of a socket that has been idle since then.
func (k *keepAlive) ended(idleSince time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.lasted = max(time.Since(idleSince), minKeepAlive)
	if k.canarySince.Equal(idleSince) {
		k.canarySince = time.Time{}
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
