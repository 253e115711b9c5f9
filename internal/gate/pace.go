package gate

import "time"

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
	now := time.Now()
	if !c.Stranger() || c.allowance.AllowN(now, bytes) {
		return
	}
	turn := c.gate.commons.ReserveN(now, min(bytes, commonBytesPerSecond))
	select {
	case <-time.After(turn.DelayFrom(now)):
	case <-c.settled:
		turn.Cancel()
	}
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
