package engine

import "larchfield.example/unidose/internal/core/engine/events"

// tell gives a task its one event, once it has committed or else as it ends.
func (t liveTask) tell() {
	if t.EventMs == 0 {
		t.EventMs = t.engine.events.Tell(&events.Task{
			Tenant: t.tenantName(), ID: t.id(), Request: t.request(), AdmittedMS: t.AdmittedMs,
			Committed: t.Committed, Result: t.result(), Reason: t.text(t.outcome.reason),
		})
	}
}

// markEnded is the only way for a task to get an end, so none has one without its event.
func (t liveTask) markEnded() {
	t.EndedMs = t.engine.state.NowMs
	t.tell()
}

// EventStanding goes with the Entries of a view of this same moment.
func (e *Engine) EventStanding(tenant string) events.Standing { return e.events.Standing(tenant) }

// NewsMark rises with every event and every act, and with some other changes.
func (e *Engine) NewsMark() uint64 { return e.table.Entries.Last() + e.acts.Count() }
