package gate

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// Strangers must not take the processor from orders either. Each has a small allowance
// of its own, which is enough for a handshake, a page, a probe or a client's pings.
// Beyond it they all wait for one common allowance.
const (
	ownBurstBytes        = 32 << 10
	ownBytesPerSecond    = 4 << 10
	commonBytesPerSecond = 1 << 20
)

// pace makes a stranger wait until it has paid for that many bytes of work.
func (c *Conn) pace(bytes int) {
	if c.Stranger() && !c.allowance.AllowN(time.Now(), bytes) {
		c.gate.commons.pass(bytes, c.settled)
	}
}

// A chore is a member's request that places no order: a read, or a mistake. Nothing else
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

// awaitChore reports false if ctx ended first.
func (c *Conn) awaitChore(ctx context.Context) bool {
	return c == nil || c.at() != member || c.holder.chores.pass(1, ctx.Done())
}

// AwaitRelease makes a stranger wait while it holds more than that many bytes. It is
// for a protocol in which a client can start more work before the last has ended. To
// close the connection would be wrong: an honest client's first burst arrives before
// any of its tokens has been looked at.
func (c *Conn) AwaitRelease(bytes int) {
	if !c.Stranger() {
		return
	}
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	for c.Stranger() && c.held > bytes {
		c.released.Wait()
	}
}
