// Package loop gives a pure core the one goroutine that it runs on.
package loop

import (
	"context"
	"time"
)

const (
	// beat is how often an idle core gets to look at its timers.
	beat = 5 * time.Millisecond
	// maxQueued events make those who post wait, which pushes back on sockets.
	maxQueued = 4096
)

// Loop runs posted events one at a time, in batches.
type Loop struct {
	events  chan func()
	stopped chan struct{}
}

// New returns a loop that takes events, and runs them once Run is called.
func New() *Loop {
	return &Loop{events: make(chan func(), maxQueued), stopped: make(chan struct{})}
}

// Post queues an event. If the loop has stopped, the event never runs.
func (l *Loop) Post(event func()) {
	select {
	case l.events <- event:
	case <-l.stopped:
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

// Run calls advance, then every event that is waiting, then flush, over and over.
// The busier the core, the more events share one flush: batching follows the load
// and needs no timer. It returns flush's error, or the cause of ctx's end.
func (l *Loop) Run(ctx context.Context, advance func(), flush func() (more bool, err error)) error {
	defer close(l.stopped)
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	for more := true; ctx.Err() == nil; {
		var first func()
		if !more {
			select {
			case first = <-l.events:
			case <-ticker.C:
			}
		}
		advance()
		if first != nil {
			first()
		}
		for range len(l.events) {
			(<-l.events)()
		}
		var err error
		if more, err = flush(); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
