package engine

import (
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// places are those of a queue, from head up to tail. The cell owes those from live on, unless
// they are still arriving.
type places struct {
	head, live, tail uint64
	arriving         bool
	// stubs is its open block of those.
	stubs []byte
}

func (e *Engine) parkedPlaces() map[string]places {
	all := make(map[string]places, len(e.state.Parking.Queues))
	for _, queue := range e.state.Parking.Queues {
		all[queue.Tenant] = places{queue.Head, queue.Live, queue.Tail, queue.Arriving != 0, queue.Stubs}
	}
	return all
}

// ParkedAbout yields the subject's tasks in a tenant's queue, and perhaps a few others, each an encoded wire.Task.
func (v *View) ParkedAbout(tenant, subject string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for place := range v.latestParked(tenant, subject, v.parked[tenant].head, math.MaxInt64) {
			if !yield(v.get(parkedKey(tenant, place))) {
				return
			}
		}
	}
}

// FirstParked is where ParkedFrom begins.
const FirstParked = "/0"

// ParkedFrom returns up to limit of the parked tasks that the cell owes, each an encoded
// wire.Task, and where to go on from. That is empty after the last.
func (v *View) ParkedFrom(from string, limit int) (tasks [][]byte, next string) {
	first, digits, _ := strings.Cut(from, "/")
	for _, tenant := range slices.Sorted(maps.Keys(v.parked)) {
		queue := v.parked[tenant]
		if tenant < first || queue.arriving {
			continue
		}
		place := queue.live
		if reached, _ := strconv.ParseUint(digits, 10, 64); tenant == first {
			place = max(place, reached)
		}
		for ; place < queue.tail; place++ {
			if len(tasks) == limit {
				return tasks, tenant + "/" + strconv.FormatUint(place, 10)
			}
			tasks = append(tasks, v.get(parkedKey(tenant, place)))
		}
	}
	return tasks, ""
}

// ResumedTasks returns those in flight that have been parked, each an encoded wire.Task.
func (e *Engine) ResumedTasks() (tasks [][]byte) {
	e.visit(&e.tasks.resumed, func(task liveTask) bool {
		tasks = append(tasks, task.encoded())
		return true
	})
	return tasks
}
