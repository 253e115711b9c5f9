package parking

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A queue lists a system only while one of its tasks owes that a call. Say a bill waits behind entries, and only billing is back.
// The entries are then resumed and parked again until the bill has had its turn, and no longer.

// noteOwed is for the task that is about to be put at the tail.
func noteOwed(queue *wire.ParkedQueue, system string) {
	if i := slices.Index(queue.Systems, system); i >= 0 {
		queue.OwedUntil[i] = queue.Tail + 1
		return
	}
	queue.Systems, queue.OwedUntil = append(queue.Systems, system), append(queue.OwedUntil, queue.Tail+1)
}

// reviewOwed drops the systems whose last task has left the queue.
func reviewOwed(queue *wire.ParkedQueue) {
	for len(queue.OwedUntil) < len(queue.Systems) {
		queue.OwedUntil = append(queue.OwedUntil, queue.Tail)
	}
	for i := len(queue.Systems) - 1; i >= 0; i-- {
		if queue.OwedUntil[i] <= queue.Head {
			queue.Systems, queue.OwedUntil = slices.Delete(queue.Systems, i, i+1), slices.Delete(queue.OwedUntil, i, i+1)
		}
	}
}
