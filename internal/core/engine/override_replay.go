package engine

import (
	"errors"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// A restored cell forgets a task that was rejected in the lost time, since that changed nothing. But if
// its override acted, its resend must not be taken for new: it might pass by now, and act a second time.
// So it is rebuilt as rejected, with its override's request.
//
// A replay stores only what a log shows, and no log shows why the task was rejected. Nor can the rules be asked again, since
// the restored state lacks facts, links and terms: they might name a check that nobody waived, and later tasks would go by that.
// So the rejection names no check and has no notes, and its override waives nothing beyond its own logged act.

const unknownReason = "unknown"

// takeOverridden is takeTrace for such a task. The trace's attempts are its override's.
func (e *Engine) takeOverridden(trace *wire.Trace, acted *wire.Evidence) error {
	overridden := trace.Overridden
	tenant, overrideID, _ := callid.Parse(acted.Call)
	if !strings.HasPrefix(overrideID, overridden.Id+ondisk.OverrideSuffix) || overridden.Position >= maxSeenPosition {
		return errors.New("a trace is not that of the task's override")
	}
	for _, attempt := range overridden.Attempts {
		if t, id, _ := callid.Parse(attempt.Call); t != tenant || id != overridden.Id || e.checkTrace(overridden.Attempts) != nil || !e.specOf(attempt).Harmless {
			return errors.New("an overridden task has an attempt that is not a harmless one of its own")
		}
	}
	suspended := e.named(taskKey{tenant, overridden.Id})
	switch {
	case suspended.exists() && suspended.Suspended:
	case e.held(tenant, overridden.Id) != nil, e.endedAndExpired(acted.Call, e.timeOf(acted)):
		return nil
	}
	task, program, err := e.rebuildTask(overridden.Id, suspended, trace.Attempts, e.timeOf(append(overridden.Attempts, acted)[0]))
	if !task.exists() {
		return err
	}
	position := overridden.Position
	cell, before := callid.Origin(acted.Call)
	if position == 0 && cell == e.cell && e.chart().WasPassedOver(before) {
		position = e.chart().Spare(strings.Clone(tenant), overridden.Id)
	} else if position == 0 {
		cell = e.cell
	}
	task.placeAt(cell, position)
	e.enter(task, program)
	task.joinLanes()
	for _, attempt := range overridden.Attempts {
		task.takeLogged(attempt)
	}
	task.decide(Outcome{planning.Rejected, unknownReason})
	return nil
}

// recallFirst makes a rebuilt task the override that its id says it is. Who placed it, and why, is in no action log.
func (e *Engine) recallFirst(task *wire.Task) {
	if id, isOverride := FirstOf(task.Id); isOverride {
		if first := e.held(task.Tenant, id); first.GetResult() == planning.Rejected {
			task.Overriding = overridingOf(first)
		}
	}
}
