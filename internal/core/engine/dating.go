package engine

import (
	"math"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A leader whose machine was frozen can't know that its time is old. So a new task is undated until the leader
// has read the counters in the acknowledgments that committed it: see replica/dating.go. If those show a freeze, it
// is dated anew. Meanwhile it may make harmless calls, which hide the wait. It may do nothing else, and is not shown.

// Undated holds the admission numbers that have no final date yet.
type Undated struct{ after, through uint64 }

// Has is false of a task that was parked, whose number is past any admission's.
func (u Undated) Has(number uint64) bool { return u.after < number && number <= u.through }

// Undated is empty in a cell that is fenced or replays. Its tasks have the dates of a backup or of an action log.
func (e *Engine) Undated() Undated {
	if len(e.state.UndatedAfter) == 0 || e.takesOldDates() {
		return Undated{}
	}
	return Undated{e.state.UndatedAfter[0], e.state.LastAdmission}
}

func (e *Engine) takesOldDates() bool { return e.state.Fence != nil || e.state.Replay != nil }

// AwaitsDates reports whether a task can't go on until an entry has dated it.
func (e *Engine) AwaitsDates() bool { return len(e.awaitingDates) > 0 }

// isUndated is false of a task that has failed meanwhile. That has done nothing, and keeps the date that it had.
func (t liveTask) isUndated() bool {
	return t.engine.Undated().Has(t.number) && !t.isDecided() && !t.waits()
}

// IsUndated reports whether the id has a task in flight that must not be shown yet.
func (e *Engine) IsUndated(tenant, id string) bool {
	task := e.named(taskKey{tenant, id})
	return task.exists() && task.isUndated()
}

// awaitDate stops the pass of a task that is undated. A fault in it counts only if it recurs once the task is dated.
func (t liveTask) awaitDate() {
	if e := t.engine; t.isUndated() && !e.pass.waiting {
		e.pass.waiting, e.pass.fault = true, ""
		e.awaitingDates = append(e.awaitingDates, t.number)
	}
}

// DateMS is a step, which stops the pass unless the date is final.
func (t liveTask) DateMS() int64 {
	t.awaitDate()
	return t.AdmittedMs
}

// keepDates begins an entry, and follows its tick.
func (e *Engine) keepDates(entry *wire.Entry) {
	s := e.state
	kept := int(min(entry.Undated, math.MaxInt32))
	if e.takesOldDates() {
		kept = 0
	}
	firsts := append(s.UndatedAfter, s.LastAdmission)
	oldest := firsts[0]
	if s.UndatedAfter = slices.Delete(firsts, 0, max(0, len(firsts)-kept)); s.Thawed && kept > 0 {
		s.UndatedAfter[0] = oldest // They wait until the cell can tell the time.
	}
	if s.Thawed = s.Thawed || entry.Thawed; s.Thawed && !e.ages.Clock().Halted() {
		e.dateAnew()
		s.Thawed = false
	}
	e.wakeDated()
}

// dateAnew leaves a task that is late to fail, since that may have come just before a long freeze.
func (e *Engine) dateAnew() {
	undated := e.Undated()
	for number := undated.after + 1; number <= undated.through; number++ {
		task := e.numbered(number)
		if !task.exists() || !task.isUndated() || e.late(task, e.state.NowMs) {
			continue
		}
		task.AdmittedMs, task.SteppedMs = e.state.NowMs, 0
		task.LookbackMs = e.ages.LookbackMS(task.tenantName(), e.state.Settings.GetWindowMs())
	}
}

func (e *Engine) wakeDated() {
	undated, still := e.Undated(), e.awaitingDates[:0]
	for _, number := range e.awaitingDates {
		switch task := e.numbered(number); {
		case !task.exists():
		case undated.Has(number):
			still = append(still, number)
		default:
			e.wake(task)
		}
	}
	e.awaitingDates = still
}
