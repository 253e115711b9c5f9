package onceclient

import (
	"context"
	"net/http"
	"os"
	"slices"
	"time"
)

// A flight is an attempt that is under way.
type flight struct {
	to    *replica
	start time.Time
	// landed has room for it, and is sent it once, when attempt has been set.
	landed  chan<- *flight
	attempt Attempt
	// cancel is nil for a line of a stream, which can't be taken back.
	cancel context.CancelFunc
}

func (f *flight) land(attempt Attempt) {
	f.attempt = f.ended(attempt)
	f.landed <- f
}

func (f *flight) ended(attempt Attempt) Attempt {
	attempt.Replica, attempt.Start, attempt.End = f.to.address, f.start, time.Now()
	return attempt
}

// abandon stops waiting for a flight.
func (f *flight) abandon(why error) Attempt {
	if f.cancel != nil {
		f.cancel()
	}
	return f.ended(Attempt{Err: why})
}

// speaksForCell is false for a failure, and for a denial: each replica judges some tokens by its
// own clock and keys, so another may have admitted the request.
func (a *Attempt) speaksForCell() bool {
	return a.Err == nil && a.HTTP < http.StatusTooManyRequests && !isDenial(a.HTTP)
}

// hedge sends a request to a replica. If that is deserted before it answers, the request
// goes to a better one as well, and the first answer wins. A failure counts as the answer
// only once no other attempt is left. tried gains each replica that is asked.
func hedge(ctx context.Context, r request, to *replica, via *conn, tried *[]*replica) (Attempt, *replica) {
	cell := to.cell
	cell.used.Store(true)
	cell.waiting.Add(1)
	defer cell.waiting.Add(-1)
	timeout := time.NewTimer(attemptTimeout)
	defer timeout.Stop()
	landed := make(chan *flight, len(cell.replicas))
	var flying []*flight
	var alarm chan struct{}
	launch := func(to *replica, via *conn) {
		f := &flight{to: to, start: time.Now(), landed: landed}
		*tried, flying = append(*tried, to), append(flying, f)
		if via.launch(ctx, r.message, f); r.repeatable {
			alarm = to.verdict.Load().alarm
		}
	}
	abandon := func(why error) (last Attempt) {
		for _, f := range flying {
			last = observed(ctx, f.abandon(why))
		}
		return last
	}
	for launch(to, via); ; {
		newest := flying[len(flying)-1].to
		select {
		case <-alarm:
			alarm = nil
			if to, via, _ := cell.pick(*tried, newest.rank()-1); to != nil && cell.budget.spend() {
				launch(to, via)
			}
		case f := <-landed:
			flying = slices.DeleteFunc(flying, func(other *flight) bool { return other == f })
			if len(flying) == 0 || f.attempt.speaksForCell() {
				abandon(context.Canceled)
				return observed(ctx, f.attempt), f.to
			}
			observed(ctx, f.attempt)
			alarm = flying[len(flying)-1].to.verdict.Load().alarm
		case <-timeout.C:
			return abandon(os.ErrDeadlineExceeded), newest
		case <-ctx.Done():
			return abandon(ctx.Err()), newest
		}
	}
}
