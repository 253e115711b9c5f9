package engine

import "unidose/internal/wire"

// Two rival schedules hold back tasks that lanes would let run. Lanes stay
// underneath, so the results are the same and only the waits differ.
//
// Serial runs one task at a time. Round-robin is Aegean's pipelining: a task runs
// until it has made a call, and yields. Its next turn comes once all the others
// have had theirs, and lasts until its reply is in. The ring is as kind as it can
// be: it has a slot for every task in flight, an empty slot costs nothing, and a
// task that is new or was held up in a lane starts without waiting for a turn.

// takeTurn reports whether the task may run now.
func (t *Task) takeTurn() bool {
	e := t.engine
	switch e.state.Settings.GetSchedule() {
	case wire.Settings_SERIAL:
		_, first, _ := e.tasks.Min()
		return first == t
	case wire.Settings_ROUND_ROBIN:
		if _, first, _ := e.ring.Min(); t.Turn != 0 && (first != t || t.hasCallOut()) {
			return false
		}
		t.leaveRing()
	}
	return true
}

// yield puts a task that has made a call at the end of the round.
func (t *Task) yield() {
	if e := t.engine; e.state.Settings.GetSchedule() == wire.Settings_ROUND_ROBIN && t.hasCallOut() {
		last, _, _ := e.ring.Max()
		t.Turn = last + 1
		e.ring.Set(t.Turn, t)
	}
}

func (t *Task) leaveRing() {
	if t.Turn == 0 {
		return
	}
	e := t.engine
	e.ring.Delete(t.Turn)
	t.Turn = 0
	if _, next, ok := e.ring.Min(); ok {
		e.wake(next)
	}
}

// passTurn follows the end of a task.
func (t *Task) passTurn() {
	e := t.engine
	if _, next, ok := e.tasks.Min(); ok && e.state.Settings.GetSchedule() == wire.Settings_SERIAL {
		e.wake(next)
	}
}

func (t *Task) hasCallOut() bool {
	for i := range t.calls {
		if t.calls[i].Stage == wire.Call_BOUND {
			return true
		}
	}
	return false
}
