package gate

import (
	"runtime"
	"time"
)

// The throttle bounds the processor time that a port spends on work which serves nobody:
// refusals, and frames that carry no request. Each is charged to its connection. Past the
// bound, a connection that owes is not read until it has paid. Its backlog then waits at the
// client, where it costs us nothing, and other connections are read as usual.
const (
	// RequestCost is about what it takes to refuse a request, and LineCost a line of a stream.
	RequestCost = 125 * time.Microsecond
	LineCost    = 5 * time.Microsecond
	// wastePerCore is the bound, for each second and for each core up to maxCores.
	wastePerCore = 100 * time.Millisecond
	maxCores     = 6
	// A debt is paid an instalment at a time, so that a token which owes little does not
	// wait behind all that another owes.
	instalment = 2 * time.Millisecond
	// A stranger has freeCost in hand, for the frames of its greeting.
	freeCost = 2 * instalment
	// maxOwed is about what one read brings in. A stall can end with thousands of
	// refusals at once, and the pause for them all would pass for silence.
	maxOwed = 256 * RequestCost
)

// cores is how many the rates here go by. A small machine is given more threads than
// it has cores, so both are looked at.
func cores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxCores) }

// WastePerSecond is the cost above which the throttle is applied.
func WastePerSecond() time.Duration { return wastePerCore * time.Duration(cores()) }

// Charge bills the connection for work that served nobody.
func (c *Conn) Charge(cost time.Duration) {
	if c != nil && cost > 0 && time.Duration(c.owed.Load()) < maxOwed {
		c.owed.Add(int64(cost))
	}
}

// Prepay waits until the connection has paid for work that is about to be done. A debt would be
// lost when its connection closed, so it can't stand for much. If it closes first, the work must not be done.
// The wait can be long, so the connection meanwhile holds the bytes that are kept for that work.
func (c *Conn) Prepay(cost time.Duration, bytes int) (paid bool) {
	if c == nil || cost <= 0 {
		return true
	}
	c.Hold(bytes)
	defer c.Release(bytes)
	c.owed.Add(int64(cost))
	c.Pay()
	return c.at() != gone
}

// Pay waits until the connection has paid what it was charged. A token's connections pay one at a
// time, so tokens take turns, however many connections each has. Strangers count as one token.
func (c *Conn) Pay() {
	for c != nil && time.Duration(c.owed.Load()) >= instalment && c.at() != gone {
		line, leave := c.gate.strangersPaying, c.settled
		if c.at() == member {
			line, leave = c.holder.paying, c.closed
		}
		select {
		case line <- struct{}{}:
		case <-leave:
			continue
		}
		if delay := c.gate.waste.ReserveN(time.Now(), int(instalment)).Delay(); delay > 0 {
			floodSigns.Add(1)
			time.Sleep(delay)
		}
		// A holder that is far beyond its share also waits while the processor is busy.
		if c.Crowded() {
			giveWay()
		}
		c.owed.Add(-int64(instalment))
		<-line
	}
}
