package parking

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A queue lists a system only while one of its tasks owes that a call. Say a bill waits behind entries, and only billing is back.
// The entries are then resumed and parked again until the bill has had its turn, and no longer.

// noteOwed is for the task that is about to be put at the tail.
func noteOwed(queue *wire.ParkedQueue, system string, isFact bool) {
	i := slices.Index(queue.Systems, system)
	if i < 0 {
		i, queue.Systems = len(queue.Systems), append(queue.Systems, system)
		queue.OwedUntil, queue.TasksOwedUntil = append(queue.OwedUntil, 0), append(queue.TasksOwedUntil, 0)
	}
	if queue.OwedUntil[i] = queue.Tail + 1; !isFact {
		queue.TasksOwedUntil[i] = queue.Tail + 1
	}
}

// reviewOwed drops the systems whose last task has left the queue.
func reviewOwed(queue *wire.ParkedQueue) {
	for len(queue.OwedUntil) < len(queue.Systems) {
		queue.OwedUntil, queue.TasksOwedUntil = append(queue.OwedUntil, queue.Tail), append(queue.TasksOwedUntil, queue.Tail)
	}
	for i := len(queue.Systems) - 1; i >= 0; i-- {
		if queue.OwedUntil[i] <= queue.Head {
			queue.Systems = slices.Delete(queue.Systems, i, i+1)
			queue.OwedUntil, queue.TasksOwedUntil = slices.Delete(queue.OwedUntil, i, i+1), slices.Delete(queue.TasksOwedUntil, i, i+1)
		}
	}
}

// OnlyFactsOwe is given an index of the queue's systems.
func OnlyFactsOwe(queue *wire.ParkedQueue, system int) bool {
	return system < len(queue.TasksOwedUntil) && queue.TasksOwedUntil[system] <= queue.Head
}
