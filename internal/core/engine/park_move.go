package engine

import "larchfield.example/unidose/internal/core/wire"

// A tenant's parked tasks move with it, and their calls keep their ids. The pages copy its
// queue from front to back, while the source goes on resuming tasks. Each page says how far
// it has got with that, so the destination knows which of its copies are out of date.
//
// Only one cell ever sends each call. The source resumes nothing once the tenant is frozen,
// which is before the last page, and gives up its queue as it hands over. The destination
// resumes nothing until it has the receipt for that very move.

// isPastFailing is what every parked task is. It takes one that has this build's calls.
func (e *Engine) isPastFailing(task *wire.Task) bool {
	for i, call := range task.Calls {
		if call.Stage == wire.Call_ANSWERED && !e.calls[i].Harmless {
			return true
		}
	}
	return task.Committed
}

// leaveBehind disposes of a parked task that another cell has finished, or will. It is kept as
// a record that has no end: for the trail, for late proof about the calls that it has made, and in
// case that other cell loses it.
func (e *Engine) leaveBehind(task *wire.Task, program Program) {
	task.Copied = true
	e.file(task, program.Plan())
}
