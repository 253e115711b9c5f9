// Package trail records who read what and who was refused, and answers the question of
// who placed, read or changed a subject's tasks. engine/trail.go says how it is stored.
package trail

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// BatchGap is the pause between two batches, unless the first was full.
	BatchGap       = 50 * time.Millisecond
	maxBatchEvents = 256
	// maxLag bounds what dies with a replica: once an event has waited that long for
	// the log, reads wait too. After maxWait they are refused.
	maxLag  = 500 * time.Millisecond
	maxWait = 5 * time.Second

	// share is what batches take of the replica. It is no tenant's name.
	share = "the trail"
)

// Node is the replica whose log takes the events.
type Node interface {
	Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer
	// NowMS returns the cell's time, or zero if the replica is out of touch.
	NowMS() int64
}

// Recorder gathers one replica's events and puts them into the log in batches, so that
// no read pays for a trip of its own. It is safe for concurrent use.
type Recorder struct {
	name string
	node Node

	mu sync.Mutex
	// pending is oldest first. stored counts the events that have left it for the log,
	// and progress is closed and replaced whenever that rises.
	pending  []pendingEvent
	stored   uint64
	progress chan struct{}
	// listed has what AddListed has added in this period.
	listed       map[listing]bool
	refusals     refusals
	refusedTasks refusedTasks
	closed       bool
}

type pendingEvent struct {
	*wire.Event
	since time.Time
}

type listing struct{ by, what, tenant, subject, id string }

// NewRecorder returns the named replica's recorder, which stores nothing until Run.
func NewRecorder(name string, node Node) *Recorder {
	return &Recorder{name: name, node: node, progress: make(chan struct{}), listed: map[listing]bool{}, refusals: newRefusals()}
}

// Add takes an event, and never waits. It reports false after Close, and what the event tells of must then not be shown.
func (r *Recorder) Add(event *wire.Event) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed {
		r.add(event)
	}
	return !r.closed
}

func (r *Recorder) add(event *wire.Event) {
	now := time.Now()
	if event.AtMs = r.node.NowMS(); event.AtMs == 0 {
		event.AtMs = now.UnixMilli()
	}
	r.pending = append(r.pending, pendingEvent{event, now})
}

// AddListed is Add for a read that programs repeat every few seconds, such as that of
// the calls in doubt. It keeps one event a period for each reader and task.
func (r *Recorder) AddListed(event *wire.Event) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key := (listing{event.By, event.What, event.Tenant, event.Subject, event.Id}); !r.listed[key] && !r.closed {
		r.listed[key] = true
		r.add(event)
	}
	return !r.closed
}

// KeepsUp reports whether the log is taking the events, and waits a while for that.
// Nothing may be shown to a reader otherwise.
func (r *Recorder) KeepsUp(ctx context.Context) bool {
	return r.await(ctx, func() bool { return len(r.pending) == 0 || time.Since(r.pending[0].since) < maxLag })
}

// Flush reports whether every event so far is in the log, and waits a while for that.
func (r *Recorder) Flush(ctx context.Context) bool {
	r.mu.Lock()
	r.addCounts()
	added := r.stored + uint64(len(r.pending))
	r.mu.Unlock()
	return r.await(ctx, func() bool { return r.stored >= added })
}

// Close is the last Flush. It takes no more events, since a replica that is leaving could not store them.
func (r *Recorder) Close(ctx context.Context) {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	r.Flush(ctx)
}

func (r *Recorder) await(ctx context.Context, holds func() bool) bool {
	var timeout <-chan time.Time
	for {
		r.mu.Lock()
		held, progress := holds(), r.progress
		r.mu.Unlock()
		if held {
			return true
		}
		if timeout == nil {
			timeout = time.After(maxWait)
		}
		select {
		case <-progress:
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// Run stores events until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	for began := time.Now(); ctx.Err() == nil; {
		if time.Since(began) >= period {
			began = time.Now()
			r.endPeriod()
		}
		batch := r.nextBatch()
		if len(batch.Events) > 0 {
			r.store(ctx, batch)
		}
		if len(batch.Events) < maxBatchEvents {
			sleep.For(ctx, BatchGap)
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
	batch := &wire.Events{Replica: r.name, Id: rand.Uint64()}
	for _, event := range r.pending[:min(len(r.pending), maxBatchEvents)] {
		batch.Events = append(batch.Events, event.Event)
	}
	return batch
}

func (r *Recorder) store(ctx context.Context, batch *wire.Events) {
	command := &wire.Command{Kind: &wire.Command_Events{Events: batch}}
	for {
		answer := r.node.Do(ctx, &replica.Request{Tenant: share, Command: command}, maxWait)
		if !answer.Unavailable && answer.Refusal == engine.Accepted {
			break
		}
		if !sleep.For(ctx, BatchGap) {
			return
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pending = slices.Delete(r.pending, 0, len(batch.Events))
	r.stored += uint64(len(batch.Events))
	close(r.progress)
	r.progress = make(chan struct{})
}

// FailedAuthentications counts the tokens that each door has found not valid.
func (r *Recorder) FailedAuthentications() map[string]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.refusals.failures)
}
