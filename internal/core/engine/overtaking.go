package engine

import "larchfield.example/unidose/internal/core/wire"

// A cancellation that overtakes its task takes a slot, as a task that was never admitted and
// has no request. So it expires and moves as a record does.
//
// It takes the id too, which each admission looks up anyway. It has a class of its own, so that nothing
// which looks for a record finds it.

// isOvertaking tells such a cancellation from a record, which always has a position.
func isOvertaking(task *wire.Task) bool { return task.Cancellation != nil && task.Position == 0 }

// overtakingAt returns nil unless what is stored is such a cancellation.
func (e *Engine) overtakingAt(at stored) *wire.Task {
	if at.class != classOvertaking {
		return nil
	}
	overtaking, _ := e.decodeRecord(at.encoded)
	return overtaking
}

// keepOvertaking is given a task that has only its names and its cancellation.
func (e *Engine) keepOvertaking(task *wire.Task) {
	task.Cell, task.Result, task.Reason = e.cell, Failed, ReasonCancelled
	task.AdmittedMs, task.EndedMs = e.state.NowMs, e.state.NowMs
	e.file(task, &Plan{Unknown: true})
}

// takeOvertaking gives a new task the cancellation that came before it, if one did.
func (t liveTask) takeOvertaking(at stored) {
	if overtaking := t.engine.overtakingAt(at); overtaking != nil {
		t.ownRare().Cancellation = overtaking.Cancellation
	}
}
