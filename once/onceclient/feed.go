package onceclient

import (
	"bytes"
	"context"
	"net/url"
	"sync"
	"time"
)

// maxBatch is how many tasks a feed takes before it flushes by itself. They fill about one TLS record.
const maxBatch = 96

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
// tasks share their writes, and one gets a goroutine only if it meets trouble. It is safe for use by many goroutines.
type Feed[T any] struct {
	client   *Client
	ctx      context.Context
	receiver Receiver[T]
	open     sync.WaitGroup

	mu        sync.Mutex
	batches   map[*cell]batch
	unflushed int
	// watched has the tasks that may have no goroutine, by the alarm of the replica that they went to.
	watched map[chan struct{}]*[]*fedTask[T]
}

// A batch says where a cell's tasks go until the next flush.
type batch struct {
	to     *replica
	stream *stream
}

// NewFeed returns a feed whose tasks are given up on when ctx ends.
func NewFeed[T any](ctx context.Context, c *Client, receiver Receiver[T]) *Feed[T] {
	return &Feed[T]{
		client: c, ctx: ctx, receiver: receiver,
		batches: map[*cell]batch{}, watched: map[chan struct{}]*[]*fedTask[T]{},
	}
}

// Add never blocks. The task may not be sent until the next Flush.
func (f *Feed[T]) Add(s Submission[T]) {
	t := &fedTask[T]{feed: f, Submission: s, line: f.client.lineFor(s.Tenant, s.ID, s.Request)}
	if t.line == nil {
		t.Request = bytes.Clone(s.Request)
	} else {
		t.Request = t.line[len(t.line)-len(lineEnd)-len(s.Request) : len(t.line)-len(lineEnd)]
	}
	f.open.Add(1)
	if !f.launch(t) {
		go t.submit(nil)
	}
}

// Flush sends what has been added. Call it whenever no more tasks are at hand.
func (f *Feed[T]) Flush() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.flush()
}

func (f *Feed[T]) flush() {
	for _, b := range f.batches {
		b.stream.flush()
	}
	clear(f.batches)
	f.unflushed = 0
}

// Wait flushes, and returns once every task that was added before it has ended.
func (f *Feed[T]) Wait() {
	f.Flush()
	f.open.Wait()
}

// launch puts a task on a stream, unless that would need more than a look at its answer. It reports whether it did.
func (f *Feed[T]) launch(t *fedTask[T]) bool {
	place, tenant := newTicket(), url.PathEscape(t.Tenant)
	home := f.client.connect(f.client.home(tenant, 0))
	hurried := !t.Deadline.IsZero() && t.Deadline.Sub(place.issued) < attemptTimeout
	if t.line == nil || hurried || f.ctx.Err() != nil || home.budget.holdsBack(tenant) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	b, begun := f.batches[home]
	if !begun {
		to, via, _ := home.pick(nil, silent)
		if to == nil {
			return false
		}
		b = batch{to, via.streamFor(f.client.authorization)}
		f.batches[home] = b
	}
	t.first = headStart{flight{to: b.to, start: place.issued, catcher: t}, place}
	home.beginWait()
	if !b.stream.add(t.line, &t.first.flight) {
		home.endWait()
		f.flush()
		return false
	}
	f.watch(t, b.to.verdict.Load().alarm)
	if f.unflushed++; f.unflushed == maxBatch || b.stream.full() {
		f.flush()
	}
	return true
}
