package gate

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

const (
	// turnstileWidth is how many may be passing a turnstile at a time.
	turnstileWidth = 8
	// A trip through the run queue that takes longer than calmTrip is a sign of a shortage
	// of processor time, and giveWay then waits backOff times as long again.
	calmTrip   = 2 * time.Millisecond
	backOff    = 8
	maxBackOff = 250 * time.Millisecond
)

// A turnstile lets through work that must give way to tasks: at no more than its rate,
// and more slowly than that when the process is short of processor time.
//
// Go has no priorities. A replica's loop waits in the same run queue as every handler,
// and if it waits for 400 ms its peers elect another leader. A rate alone can't prevent
// that, since any rate is too high for a machine that is busy enough. So whoever passes
// also goes to the back of the run queue, and keeps its place in the turnstile until it
// has come to the front. The longer that queue, the less is added to it.
type turnstile struct {
	places chan struct{}
	rate   *rate.Limiter
	// urgent is for one that honest clients must pass too. It does not back off.
	urgent bool
}

func newTurnstile(perSecond rate.Limit, burst int) turnstile {
	return turnstile{places: make(chan struct{}, turnstileWidth), rate: rate.NewLimiter(perSecond, burst)}
}

// pass takes that much of the rate, first come first served. It reports false if
// abandoned is closed first.
func (t turnstile) pass(cost int, abandoned <-chan struct{}) bool {
	select {
	case t.places <- struct{}{}:
		defer func() { <-t.places }()
	case <-abandoned:
		return false
	}
	if delay := t.rate.ReserveN(time.Now(), min(cost, t.rate.Burst())).Delay(); delay > 0 {
		select {
		case <-time.After(delay):
		case <-abandoned:
			return false
		}
	}
	if t.urgent {
		runtime.Gosched()
	} else {
		giveWay()
	}
	return true
}

// giveWay returns at once unless the process is short of processor time.
func giveWay() {
	began := time.Now()
	runtime.Gosched()
	time.Sleep(min(backOff*(time.Since(began)-calmTrip), maxBackOff))
}
