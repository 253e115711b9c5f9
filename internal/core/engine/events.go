package engine

import (
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/wire"
)

// tell gives a task its one event, once it has committed or else as it ends.
func (t liveTask) tell(notes []byte) {
	if t.engine.events.ReviewTask(t.tenantName(), t.id()); t.EventMs != 0 {
		return
	}
	task := events.Task{
		Tenant: t.tenantName(), ID: t.id(), Request: t.request(), AdmittedMS: t.AdmittedMs, Cell: *t.engine.names.At(t.cell), Number: t.Admission,
		Committed: t.Committed, Result: t.result(), Reason: t.text(t.outcome.reason), IsFact: callid.IsFact(t.id()), Notes: notes,
	}
	for i, named := 0, false; i < len(t.calls()) && !named; i++ {
		if c := t.call(i); c.Stage == wire.Call_ANSWERED {
			source := c.source()
			task.Cell, task.Number = source.Origin()
			named = !c.spec.Harmless
		}
	}
	t.EventMs = t.engine.events.Tell(&task)
}

func datesOf(rules Rules) func(request []byte) int64 {
	return func(request []byte) (datedNS int64) {
		if program, err := rules.Start(request); err == nil {
			datedNS = program.Plan().DatedNS
		}
		return datedNS
	}
}

// markEnded is the only way for a task to get an end, so none has one without its event.
func (t liveTask) markEnded() {
	t.EndedMs = t.engine.state.NowMs
	t.tell(t.notes())
}

// EventStanding goes with the Entries of a view of this same moment.
func (e *Engine) EventStanding(tenant string) events.Standing { return e.events.Standing(tenant) }

// NewsMark rises with every event and every act, and with some other changes.
func (e *Engine) NewsMark() uint64 { return e.table.Entries.Last() + e.acts.Count() }
