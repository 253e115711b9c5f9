package onceclient

import (
	"bytes"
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
	// landed has room for it, and is sent it once, when attempt has been set. A request's flights share one.
	landed  chan *flight
	attempt *Attempt
	// cancel is nil for a line of a stream, which can't be taken back.
	cancel context.CancelFunc
	// catcher, if set, is offered the attempt first. It sees to landed if it declines.
	catcher interface{ catch(Attempt) (taken bool) }
}

// land does not keep a borrowed Body.
func (f *flight) land(attempt Attempt, borrowed bool) {
	if attempt = f.ended(attempt); f.catcher != nil && f.catcher.catch(attempt) {
		return
	}
	if borrowed {
		attempt.Body = bytes.Clone(attempt.Body)
	}
	f.attempt = new(attempt)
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

// hedge waits for a request's flight. If its replica is deserted before it answers, the request
// goes to a better one as well, and the first answer wins. A failure counts as the answer
// only once no other attempt is left. tried gains each replica that is asked.
func hedge(ctx context.Context, r request, first *flight, tried *[]*replica) (Attempt, *replica) {
	cell, landed := first.to.cell, first.landed
	cell.beginWait()
	defer cell.endWait()
	timeout := time.NewTimer(attemptTimeout - time.Since(first.start))
	defer timeout.Stop()
	var flying []*flight
	var alarm chan struct{}
	await := func(f *flight) {
		if *tried, flying = append(*tried, f.to), append(flying, f); r.repeatable {
			alarm = f.to.verdict.Load().alarm
		}
	}
	abandon := func(why error) (last Attempt) {
		for _, f := range flying {
			last = observed(ctx, f.abandon(why))
		}
		return last
	}
	for await(first); ; {
		newest := flying[len(flying)-1].to
		select {
		case <-alarm:
			alarm = nil
			if to, via, _ := cell.pick(*tried, newest.rank()-1); to != nil && cell.budget.spend() {
				await(via.launch(ctx, r.message, to, landed))
			}
		case f := <-landed:
			flying = slices.DeleteFunc(flying, func(other *flight) bool { return other == f })
			if len(flying) == 0 || f.attempt.speaksForCell() {
				abandon(context.Canceled)
				return observed(ctx, *f.attempt), f.to
			}
			observed(ctx, *f.attempt)
			alarm = flying[len(flying)-1].to.verdict.Load().alarm
		case <-timeout.C:
			return abandon(os.ErrDeadlineExceeded), newest
		case <-ctx.Done():
			return abandon(ctx.Err()), newest
		}
	}
}
