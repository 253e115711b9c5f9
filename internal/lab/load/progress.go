package load

import (
	"fmt"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/client"
)

// Progress counts order events since the start of a play. A resend in the
// traffic is an event of its own; reads are left out.
type Progress struct {
	Elapsed time.Duration
	// Sent is the sum of the other counts and those in flight.
	Sent, Acknowledged, Failed int64
	// Abandoned orders were invalid, or outlasted the player's patience.
	Abandoned int64
}

// InFlight is how many orders are being waited for.
func (p Progress) InFlight() int64 { return p.Sent - p.Acknowledged - p.Failed - p.Abandoned }

func (p Progress) String() string {
	return fmt.Sprintf("%5.0fs  sent %8d  acknowledged %8d  in flight %6d  failed %d  abandoned %d",
		p.Elapsed.Seconds(), p.Sent, p.Acknowledged, p.InFlight(), p.Failed, p.Abandoned)
}

// An ending is what became of an order.
type ending int

const (
	acknowledged ending = iota
	failed
	abandoned
)

func endingOf(state client.State) ending {
	switch {
	case state == client.Failed:
		return failed
	case state.Final():
		return acknowledged
	}
	return abandoned
}

type tally struct {
	sent  atomic.Int64
	ended [abandoned + 1]atomic.Int64
}

func (t *tally) progress(start time.Time) Progress {
	p := Progress{
		Elapsed:      time.Since(start),
		Acknowledged: t.ended[acknowledged].Load(), Failed: t.ended[failed].Load(), Abandoned: t.ended[abandoned].Load(),
	}
	p.Sent = t.sent.Load() // last, so that InFlight is never negative
	return p
}
