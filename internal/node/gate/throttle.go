package gate

import (
	"runtime"
	"time"
)

// The throttle bounds the requests that a port turns away each second.
//
// A refusal costs almost as much work in HTTP as a task does, so clients that resend
// without limit could leave no time to serve their backlog. Past the bound, a connection
// that has been refused is not read for a while. Its backlog then waits at the client,
// where it costs us nothing, and other connections are read as usual.
const (
	// To make refusalsPerCore refusals a second takes about a fifth of a core. The rate stops
	// growing at maxCores, because the replica's one loop also looks at each refusal.
	refusalsPerCore = 1500
	maxCores        = 6
	// A connection pays for this many at a time, so that one which owes little
	// does not wait behind all that another owes.
	instalment = 16
	// maxOwed is about what one read brings in. A stall can end with thousands of
	// refusals at once, and the pause for them all would pass for silence.
	maxOwed = 256
)

// cores is how many the rates here go by. A small machine is given more threads than
// it has cores, so both are looked at.
func cores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxCores) }

// RefusalsPerSecond is the rate above which the throttle is applied.
func RefusalsPerSecond() int { return refusalsPerCore * cores() }

// Refused bills the connection for a request that the replica had no room for.
func (c *Conn) Refused() {
	if c != nil {
		c.owed.Add(1)
	}
}

func (c *Conn) throttle() {
	for owed := min(c.owed.Swap(0), maxOwed); owed > 0; owed -= instalment {
		time.Sleep(c.gate.refusals.ReserveN(time.Now(), int(min(owed, instalment))).Delay())
		// A holder that is far beyond its share also waits while the processor is busy.
		if c.Crowded() {
			giveWay()
		}
	}
}
