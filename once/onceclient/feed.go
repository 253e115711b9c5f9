package onceclient

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Submission is a task for a Feed.
type Submission[T any] struct {
	Tenant, ID string
	// Request is JSON. The feed makes a copy.
	Request []byte
	// Deadline, unless zero, is when to stop waiting and resending.
	Deadline time.Time
	// Tag is the caller's own, and comes back with the task's attempts and its outcome.
	Tag T
}

// An Outcome is a task's final record, or else the error that [Submit] would have returned.
type Outcome struct {
	State State
	// Record is JSON.
	Record []byte
	Err    error
	// These are as in a [Record].
	Incidents    int
	OverriddenBy string
}

// A Receiver hears of a Feed's tasks, on many goroutines but on one at a time for each task. Other answers
// wait while its functions run, so they must not block. They must copy a Body or a Record to keep it.
type Receiver[T any] struct {
	// Attempted, if set, is shown every attempt, and reports whether to go on with the task.
	Attempted func(tag T, attempt Attempt) (goOn bool)
	// Ended is called once for each task.
	Ended func(tag T, outcome Outcome)
}

// A Feed is [Submit] for tens of thousands of tasks a second. It steers and resends them in the same way, but
// tasks share their writes, and need no goroutine to wait or to be resent. It is safe for use by many goroutines.
type Feed[T any] struct {
	client   *Client
	ctx      context.Context
	receiver Receiver[T]
	alarms   *alarms
	// open counts the tasks that have not ended.
	open atomic.Int64

	mu        sync.Mutex
	unflushed []*stream
	// generation counts the open tasks that were added since the latest Wait began, and that Wait.
	generation *sync.WaitGroup
	// unwatch is set only while tasks are open, so that a lasting context does not keep the feed in memory.
	unwatch func() bool
}

// NewFeed returns a feed whose tasks are given up on when ctx ends.
func NewFeed[T any](ctx context.Context, c *Client, receiver Receiver[T]) *Feed[T] {
	return &Feed[T]{client: c, ctx: ctx, receiver: receiver, alarms: newAlarms(ctx, c.closed), generation: new(sync.WaitGroup)}
}

// Add never blocks. The task may not be sent until the next Flush.
func (f *Feed[T]) Add(s Submission[T]) {
	c, t := f.client, &fedTask[T]{feed: f, tag: s.Tag}
	if !s.Deadline.IsZero() {
		now := time.Now()
		t.deadline = now.Add(s.Deadline.Sub(now)) // It must go by the same clock as a timer.
	}
	put := message{Method: http.MethodPut, Path: c.taskPath(s.Tenant, s.ID), Authorization: c.authorization, line: c.lineFor(s.Tenant, s.ID, s.Request)}
	if end := len(put.line) - len(lineEnd); put.line == nil {
		put.Body = bytes.Clone(s.Request)
	} else {
		put.Body = put.line[end-len(s.Request) : end]
	}
	r := &t.round
	r.request, r.client, r.owner, r.ctx, r.tenant = request{message: put, repeatable: true, task: &t.known}, c, t, f.ctx, c.tenantOf(put.Path)
	t.generation = f.join()
	f.open.Add(1)
	unflushed := t.begin()

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.watchWhileOpen(); unflushed != nil && !slices.Contains(f.unflushed, unflushed) {
		f.unflushed = append(f.unflushed, unflushed)
	}
	if t.generation != f.generation { // The Wait that is waiting for it has flushed too soon.
		unflushed.flush()
	}
}

func (f *Feed[T]) join() *sync.WaitGroup {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.generation.Add(1)
	return f.generation
}

// Flush sends what has been added. Call it whenever no more tasks are at hand.
func (f *Feed[T]) Flush() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.unflushed {
		s.flush()
	}
	f.unflushed = slices.Delete(f.unflushed, 0, len(f.unflushed))
}

// Wait flushes, and returns once every task that was added before it has ended.
func (f *Feed[T]) Wait() {
	next := new(sync.WaitGroup)
	next.Add(1)
	defer next.Done()
	f.mu.Lock()
	earlier := f.generation
	f.generation = next
	f.mu.Unlock()
	f.Flush()
	earlier.Wait()
}

func (f *Feed[T]) countEnded() {
	if f.open.Add(-1) == 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.watchWhileOpen()
	}
}

// watchWhileOpen has the end of the context reach the tasks that have no goroutine. f.mu is held.
func (f *Feed[T]) watchWhileOpen() {
	switch open := f.open.Load() > 0; {
	case open && f.unwatch == nil:
		f.unwatch = context.AfterFunc(f.ctx, func() {
			for _, cell := range f.client.directory.Load().cells {
				cell.flights.nudgeAll()
			}
		})
	case !open && f.unwatch != nil:
		f.unwatch()
		f.unwatch = nil
	}
}
