package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A fault is a mistake in the rules: they panicked, or misused a step. It harms only
// the task that met it. That task fails if it still can. If it has already changed
// something outside, it can neither fail nor go on, so it is set aside as an incident. A
// person closes that once the rules are mended, and the task then runs again.

// ReasonFault is the reason of a task that failed for a fault.
const ReasonFault = "fault"

func (t *Task) takeFault(why string) {
	e := t.engine
	t.setFault(why)
	e.table.digest.add(why, nil)
	if t.canFail() {
		t.decide(Outcome{Failed, ReasonFault})
		return
	}
	id := t.faultedCall().attemptID()
	if i, again := e.findIncident(id + "/" + RulesFault); again {
		earlier := e.state.Incidents[i]
		earlier.Closed, earlier.Fault = nil, why
		e.incidentsChanged(t.Tenant)
		return
	}
	e.raise(&wire.Incident{
		Id: id + "/" + RulesFault, Kind: RulesFault, Call: id, Request: t.Request, AdmittedMs: t.AdmittedMs, Fault: why,
	})
}

// faultedCall is the call under which the incident of a task that can't fail is filed.
func (t *Task) faultedCall() *call {
	for i := range t.calls {
		if call := &t.calls[i]; call.changesOutside() {
			return call
		}
	}
	// It has committed, and has yet to send anything.
	return &t.calls[max(0, slices.IndexFunc(t.Calls, func(call *wire.Call) bool { return call.Stage == wire.Call_NEEDED }))]
}

// setFault counts the task's calls afresh, since their standing depends on it.
func (t *Task) setFault(why string) {
	t.Fault = why
	for i := range t.calls {
		t.calls[i].change(func() {})
	}
}

// retryAfterFault follows the closing of an incident.
func (e *Engine) retryAfterFault(incident *wire.Incident) {
	tenant, id, _ := ParseCall(incident.Call)
	if task := e.named(indexKey(tenant, id)); task != nil && task.Result == "" && incident.Kind == RulesFault && task.AdmittedMs == incident.AdmittedMs {
		task.setFault("")
		e.wake(task)
	}
}
