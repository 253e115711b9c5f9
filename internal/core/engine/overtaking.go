package engine

import (
	"math"

	"larchfield.example/unidose/internal/core/wire"
)

// A cancellation that overtakes its task takes a slot, as a task that was never admitted and
// has no request. So it expires and moves as a record does.
//
// It takes the id's index key too, which each admission reads anyway. There the slot's key comes
// after overtakingPrefix, so that nothing which looks for a record finds it.

const overtakingPrefix = 'c'

// isOvertaking tells such a cancellation from a record, which always has a position.
func isOvertaking(task *wire.Task) bool { return task.Cancellation != nil && task.Position == 0 }

// leadsToRecord is given the value of an index key.
func leadsToRecord(at []byte) bool { return at != nil && at[0] != overtakingPrefix }

// placeIn returns the key of whatever an index key's value leads to.
func placeIn(at []byte) string {
	if !leadsToRecord(at) {
		at = at[1:]
	}
	return string(at)
}

// overtakingAt returns nil unless the value of an index key leads to such a cancellation.
func (e *Engine) overtakingAt(at []byte) *wire.Task {
	if at == nil || leadsToRecord(at) {
		return nil
	}
	overtaking, _ := e.decodeRecord(e.table.get(placeIn(at)))
	return overtaking
}

// keepOvertaking is given a task that has only its names and its cancellation.
func (e *Engine) keepOvertaking(key string, task *wire.Task) {
	task.Cell, task.Result, task.Reason = e.cell, Failed, ReasonCancelled
	task.AdmittedMs, task.EndedMs = e.state.NowMs, e.state.NowMs
	e.supersede(key, math.MaxInt64) // A move may have left a parked task behind under the id.
	e.file(key, markOfID(task.Tenant, task.Id), task)
}

// takeOvertaking gives a new task the cancellation that came before it, if one did.
func (t *Task) takeOvertaking(at []byte) {
	e := t.engine
	if overtaking := e.overtakingAt(at); overtaking != nil {
		t.Cancellation = overtaking.Cancellation
		e.supersede(t.key, math.MaxInt64)
		e.table.set(t.key, nil)
	}
}
