package onceclient

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A flight is an attempt that is under way.
type flight struct {
	owner owner
	to    *replica
	start time.Time
	// cancel is nil for a line of a stream, which can't be taken back. It and hedged belong to the round.
	cancel context.CancelFunc
	// hedged says that the round has seen its replica deserted.
	hedged bool
	// attempt is nil until it has landed.
	attempt atomic.Pointer[Attempt]

	// The rest is guarded by the lock of its cell's flights.
	listed         bool
	earlier, later *flight
}

// land does nothing if the flight has landed or been abandoned. It keeps neither the attempt nor its Body.
func (f *flight) land(attempt *Attempt) {
	if f.to.cell.flights.remove(f) {
		f.attempt.Store(f.owner.borrow(f.ended(attempt)))
		f.owner.nudge()
	}
}

// abandon stops waiting for a flight.
func (f *flight) abandon(why error) *Attempt {
	f.to.cell.flights.remove(f)
	f.release()
	return f.ended(&Attempt{Err: why})
}

func (f *flight) release() {
	if f.cancel != nil {
		f.cancel()
	}
}

func (f *flight) ended(attempt *Attempt) *Attempt {
	attempt.Replica, attempt.Start, attempt.End = f.to.at(), f.start, time.Now()
	return attempt
}

// flights lists a cell's, the oldest first. The cell watches over them all, so none needs a timer or a channel.
type flights struct {
	count atomic.Int64

	mu             sync.Mutex
	oldest, newest *flight
}

func (l *flights) add(f *flight) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.newest == nil {
		l.oldest = f
	} else {
		l.newest.later = f
	}
	f.listed, f.earlier, l.newest = true, l.newest, f
	l.count.Add(1)
}

// remove reports whether the flight was still listed.
func (l *flights) remove(f *flight) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !f.listed {
		return false
	}
	if f.earlier == nil {
		l.oldest = f.later
	} else {
		f.earlier.later = f.later
	}
	if f.later == nil {
		l.newest = f.earlier
	} else {
		f.later.earlier = f.earlier
	}
	f.listed, f.earlier, f.later = false, nil, nil
	l.count.Add(-1)
	return true
}

// olderThan returns those that have been under way for at least that long.
func (l *flights) olderThan(age time.Duration) (found []*flight) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for f, now := l.oldest, time.Now(); f != nil && now.Sub(f.start) >= age; f = f.later {
		found = append(found, f)
	}
	return found
}

func (l *flights) timeOut() {
	for _, f := range l.olderThan(attemptTimeout) {
		f.land(&Attempt{Err: os.ErrDeadlineExceeded})
	}
}

// nudgeAll has each round look again at its replica's standing, and at whether it has been given up.
func (l *flights) nudgeAll() {
	for _, f := range l.olderThan(0) {
		f.owner.nudge()
	}
}
