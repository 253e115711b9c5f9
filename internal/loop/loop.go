// Package loop runs a pure core: one goroutine at a time, on batches of events.
package loop

import (
	"context"
	"sync"
	"time"
)

const (
	// beat is how often an idle core gets to look at its timers.
	beat = 5 * time.Millisecond
	// maxQueued events make those who post wait, which pushes back on sockets.
	maxQueued = 4096
)

// Loop takes turns. A turn calls advance, then every event that is waiting, then
// flush. The busier the core, the more events share one flush, so batching follows
// the load and needs no timer.
type Loop struct {
	advance func()
	flush   func() (more bool, err error)
	events  chan func()
	// turn is held by whoever is running the core, and for good once it has stopped.
	turn    sync.Mutex
	err     error
	wake    chan struct{}
	stopped chan struct{}
}

// New returns a loop that takes events, and runs them once Run is called. If flush
// says that there is more, another turn follows at once.
func New(advance func(), flush func() (more bool, err error)) *Loop {
	l := &Loop{
		advance: advance, flush: flush,
		events: make(chan func(), maxQueued), wake: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	l.turn.Lock()
	return l
}

// Post queues an event. If the loop has stopped, the event never runs.
func (l *Loop) Post(event func()) {
	l.Queue(event)
	l.signal()
}

// Queue is Post for a caller that will call Turn before it waits for anything.
func (l *Loop) Queue(event func()) {
	select {
	case l.events <- event:
		return
	default:
		l.signal()
	}
	select {
	case l.events <- event:
	case <-l.stopped:
	}
}

// Turn takes a turn on the caller's goroutine, unless one is under way, and then
// that one's successor does the work. Waking another thread costs more than most
// turns do, and an order would pay for it some fifty times.
func (l *Loop) Turn() {
	if !l.turn.TryLock() {
		return
	}
	more := l.takeTurn()
	if more { // But only once: the caller has work of its own.
		more = l.takeTurn()
	}
	l.turn.Unlock()
	if more || len(l.events) > 0 {
		l.signal()
	}
}

func (l *Loop) takeTurn() (more bool) {
	if l.err == nil {
		l.advance()
		for range len(l.events) {
			(<-l.events)()
		}
		more, l.err = l.flush()
	}
	return more || l.err != nil
}

func (l *Loop) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Call runs an event and waits for it. It reports false if the loop has stopped.
func (l *Loop) Call(event func()) bool {
	done := make(chan struct{})
	l.Post(func() {
		event()
		close(done)
	})
	select {
	case <-done:
		return true
	case <-l.stopped:
		return false
	}
}

// Stopped is closed once no event will run any more.
func (l *Loop) Stopped() <-chan struct{} { return l.stopped }

// Run takes the turns that nobody else does. It returns flush's error, or the
// cause of ctx's end.
func (l *Loop) Run(ctx context.Context) error {
	defer close(l.stopped)
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	for ctx.Err() == nil {
		more := l.takeTurn()
		if l.err != nil {
			return l.err
		}
		l.turn.Unlock()
		if !more && len(l.events) == 0 {
			select {
			case <-l.wake:
			case <-ticker.C:
			}
		}
		l.turn.Lock()
	}
	return context.Cause(ctx)
}
