package gate

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// Strangers must not take the processor from tasks either. Each has a small allowance of
// its own, which is enough for a handshake and a first request, or for a probe, or for a
// client's pings. Beyond it they all wait at one turnstile. Work is counted in bytes
// received, and a byte sent is much cheaper than one that has to be parsed.
const (
	ownBurstBytes        = 8 << 10
	ownBytesPerSecond    = 1 << 10
	commonBytesPerSecond = 256 << 10
	sentPerReceived      = 8
	// The firstBytes that it sends are not paced, or a flood could keep a token out. They have room
	// for a handshake, the longest header, and the rest of the TLS record in which that ends.
	firstBytes = 64 << 10
)

// pace makes a stranger wait until it has paid for that much work.
func (c *Conn) pace(bytes int) {
	if c.Stranger() && !c.allowance.AllowN(time.Now(), bytes) {
		c.gate.commons.pass(bytes, c.settled)
	}
}

// A chore is a member's request that submits no task: a read, or a mistake. Nothing else
// bounds how fast those can be repeated, so each holder's chores have a turnstile.
const (
	choresPerCore     = 500
	rememberedHolders = 4096
)

func (l *Listener) choresOf(name string) turnstile {
	chores, known := l.chores.Get(name)
	if !known {
		perSecond := choresPerCore * cores()
		chores = newTurnstile(rate.Limit(perSecond), perSecond/4)
		l.chores.Add(name, chores)
	}
	return chores
}

// AwaitChore waits for the holder's turn. It reports false if ctx ended first.
func (c *Conn) AwaitChore(ctx context.Context) bool {
	if c == nil || c.at() != member {
		return true
	}
	cost := 1
	if c.gate.uncontested() {
		cost = 0
	}
	return c.holder.chores.pass(cost, ctx.Done())
}

// uncontested reports whether one holder has the port to itself, and only reads. The rate
// would then spare nobody, though its reads still give way to the replica's own work.
func (l *Listener) uncontested() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.holders) == 1 && l.writes.Load() == 0
}

func (c *Conn) countWrites(change int32) {
	if c != nil {
		c.gate.writes.Add(change)
	}
}

// AwaitRelease makes a stranger wait while its work holds more than that many bytes. It is
// for a protocol in which a client can start more work before the last has ended. To
// close the connection would be wrong: an honest client's first burst arrives before
// any of its tokens has been looked at.
// It reports false if it is still so after patience.
func (c *Conn) AwaitRelease(bytes int, patience time.Duration) bool {
	if !c.Stranger() {
		return true
	}
	l := c.gate
	l.mu.Lock()
	defer l.mu.Unlock()
	holdsMore := func() bool { return c.Stranger() && c.held-c.own > bytes }
	if !holdsMore() {
		return true
	}
	late := false
	defer time.AfterFunc(patience, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		late = true
		c.released.Broadcast()
	}).Stop()
	for holdsMore() && !late {
		c.released.Wait()
	}
	return !holdsMore()
}
