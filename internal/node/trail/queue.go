package trail

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A queue has one reader's events that are not yet in the log, oldest first.
type queue struct {
	reader  string
	pending []*wire.Event
	// sending counts the first of those, which are in the batch that is under way.
	sending int
	// stored counts those that have left for the log. progress is closed and replaced whenever that rises.
	stored   uint64
	progress chan struct{}
}

// added is what stored will be once all that is pending has been stored.
func (q *queue) added() uint64 { return q.stored + uint64(len(q.pending)) }

// queues take turns, so a reader who adds much waits alone.
type queues struct {
	byReader map[string]*queue
	// turns has those with something pending.
	turns []*queue
}

func (all *queues) add(reader string, event *wire.Event) {
	q := all.byReader[reader]
	if q == nil {
		q = &queue{reader: reader, progress: make(chan struct{})}
		all.byReader[reader], all.turns = q, append(all.turns, q)
	}
	q.pending = append(q.pending, event)
}

// nextBatch gives each queue an equal part, as far as there is room.
func (all *queues) nextBatch() (events []*wire.Event) {
	for waiting := slices.Clone(all.turns); len(waiting) > 0; {
		for _, q := range waiting {
			events = append(events, q.pending[q.sending])
			if q.sending++; len(events) == maxBatchEvents {
				return events
			}
		}
		waiting = slices.DeleteFunc(waiting, func(q *queue) bool { return q.sending == len(q.pending) })
	}
	return events
}

// dropBatch follows the storing of the last batch. The queues that had no part in it go first in the next.
func (all *queues) dropBatch() {
	var passedOver, served []*queue
	for _, q := range all.turns {
		if q.sending == 0 {
			passedOver = append(passedOver, q)
			continue
		}
		q.pending, q.stored, q.sending = slices.Delete(q.pending, 0, q.sending), q.stored+uint64(q.sending), 0
		close(q.progress)
		if q.progress = make(chan struct{}); len(q.pending) > 0 {
			served = append(served, q)
		} else {
			delete(all.byReader, q.reader)
		}
	}
	all.turns = append(passedOver, served...)
}
