// Package trail records who read what and who was refused, and answers the question of
// who placed, read or changed a subject's tasks. engine/trail.go says how it is stored.
package trail

import (
	"context"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	maxBatchEvents = 1024
	// A reader adds no more events while it has maxOwnPending.
	maxOwnPending = 4 * maxBatchEvents
	// maxWait is how long a reader waits while the log takes none of its events.
	maxWait = 10 * time.Second
	// retryGap is the pause before a batch is sent again.
	retryGap = 50 * time.Millisecond
	// Beyond maxListed in a period, all are forgotten, and a repeat is noted again.
	maxListed = 1 << 16

	// refused names the queue that all refusals share. It is no token's name.
	refused = ""
	// share is what batches take of the replica. It is no tenant's name.
	share = "the trail"
)

// Node is the replica whose log takes the events.
type Node interface {
	Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer
	// NowMS returns the cell's time, or zero if the replica is out of touch.
	NowMS() int64
}

// Recorder gathers one replica's events and puts them into the log in batches, one at a time. What
// comes during one batch shares the next. It is safe for concurrent use.
type Recorder struct {
	name string
	node Node

	// added gets a value when there may be an event to store.
	added chan struct{}

	mu     sync.Mutex
	queues queues
	// listed has what StoreListed has added in this period.
	listed       map[listing]bool
	refusals     refusals
	refusedTasks refusedTasks
	closed       bool
}

type listing struct{ by, what, tenant, subject, id string }

// NewRecorder returns the named replica's recorder, which stores nothing until Run.
func NewRecorder(name string, node Node) *Recorder {
	return &Recorder{
		name: name, node: node, added: make(chan struct{}, 1),
		queues: queues{byReader: map[string]*queue{}}, listed: map[listing]bool{}, refusals: newRefusals(),
	}
}

// Store waits until the event of a read is in the log. Unless it reports that it is, what was read must not be shown.
// The items of a list, which are of the same reader, are stored with it as by StoreListed.
func (r *Recorder) Store(ctx context.Context, read *wire.Event, items ...*wire.Event) bool {
	return r.storeFor(ctx, read.By, func() {
		r.add(read.By, read)
		r.addListed(items)
	})
}

// StoreListed is Store for what programs ask for every few seconds, such as the calls in doubt. It keeps one
// event a period for each reader and task. All the events are of one reader.
func (r *Recorder) StoreListed(ctx context.Context, items ...*wire.Event) bool {
	return len(items) == 0 || r.storeFor(ctx, items[0].By, func() { r.addListed(items) })
}

// storeFor waits for all that the reader has pending, since that may have the event which a repeat relies on.
func (r *Recorder) storeFor(ctx context.Context, reader string, add func()) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.awaitRoom(ctx, reader) || r.closed {
		return false
	}
	add()
	q := r.queues.byReader[reader]
	return q == nil || r.awaitStored(ctx, q, q.added())
}

func (r *Recorder) add(reader string, event *wire.Event) {
	if event.AtMs = r.node.NowMS(); event.AtMs == 0 {
		event.AtMs = time.Now().UnixMilli()
	}
	// Its names may be parts of a long record.
	event.Tenant, event.Subject, event.Id = strings.Clone(event.Tenant), strings.Clone(event.Subject), strings.Clone(event.Id)
	r.queues.add(reader, event)
	r.wake()
}

func (r *Recorder) wake() {
	select {
	case r.added <- struct{}{}:
	default:
	}
}

func (r *Recorder) addListed(items []*wire.Event) {
	if len(r.listed) >= maxListed {
		clear(r.listed)
	}
	listingOf := func(e *wire.Event) listing { return listing{e.By, e.What, e.Tenant, e.Subject, e.Id} }
	for _, event := range items {
		if !r.listed[listingOf(event)] {
			r.add(event.By, event)
			r.listed[listingOf(event)] = true
		}
	}
}

// Flush reports whether every refusal so far is in the log, and waits a while for that.
func (r *Recorder) Flush(ctx context.Context) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addCounts()
	q := r.queues.byReader[refused]
	return q == nil || r.awaitStored(ctx, q, q.added())
}

// Close is the last Flush. It takes no more events, since a replica that is leaving could not store them.
func (r *Recorder) Close(ctx context.Context) {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	r.Flush(ctx)
}

// awaitRoom and awaitStored are called with the lock, which they let go while they wait.
func (r *Recorder) awaitRoom(ctx context.Context, reader string) bool {
	for {
		q := r.queues.byReader[reader]
		if q == nil || len(q.pending) < maxOwnPending {
			return true
		}
		if !r.awaitStored(ctx, q, q.stored+1) {
			return false
		}
	}
}

func (r *Recorder) awaitStored(ctx context.Context, q *queue, count uint64) bool {
	for waiting := true; waiting && q.stored < count; {
		progress := q.progress
		r.mu.Unlock()
		select {
		case <-progress:
		case <-time.After(maxWait):
			waiting = false
		case <-ctx.Done():
			waiting = false
		}
		r.mu.Lock()
	}
	return q.stored >= count
}

// Run stores events until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	periods := time.Tick(period)
	for ctx.Err() == nil {
		if batch := r.nextBatch(); len(batch.Events) > 0 {
			r.store(ctx, batch)
			r.wake()
		}
		select {
		case <-r.added:
		case <-periods:
			r.endPeriod()
		case <-ctx.Done():
		}
	}
}

func (r *Recorder) endPeriod() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addCounts()
	r.listed, r.refusals.detailed = map[listing]bool{}, map[allowance]int{}
}

func (r *Recorder) nextBatch() *wire.Events {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &wire.Events{Replica: r.name, Id: rand.Uint64(), Events: r.queues.nextBatch()}
}

func (r *Recorder) store(ctx context.Context, batch *wire.Events) {
	command := &wire.Command{Kind: &wire.Command_Events{Events: batch}}
	for {
		answer := r.node.Do(ctx, &replica.Request{Tenant: share, Command: command}, maxWait)
		if !answer.Unavailable && answer.Refusal == engine.Accepted {
			break
		}
		if !sleep.For(ctx, retryGap) {
			return
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queues.dropBatch()
}

// FailedAuthentications counts the tokens that each door has found not valid.
func (r *Recorder) FailedAuthentications() map[string]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.refusals.failures)
}
