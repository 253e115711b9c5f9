package engine

import (
	"bytes"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// A fault is a mistake in the rules: they panicked, or misused a step. It harms only
// the task that met it. That task fails if it still can. If it has already changed
// something outside, it can neither fail nor go on, so it is set aside as an incident. A
// person closes that once the rules are mended, and the task then runs again.

// ReasonFault is the reason of a task that failed for a fault.
const ReasonFault = "fault"

func (t liveTask) takeFault(why string) {
	e := t.engine
	t.setFault(why)
	e.table.Digest.Add(why, nil)
	if t.canFail() {
		t.decide(Outcome{planning.Failed, ReasonFault})
		return
	}
	id := t.faultedCall().attemptID()
	if earlier := e.incidents.Find(id + "/" + incidents.RulesFault); earlier != nil {
		earlier.Closed, earlier.Fault = nil, why
		e.incidentsChanged(t.tenantName())
		return
	}
	e.raise(&wire.Incident{
		Id: id + "/" + incidents.RulesFault, Kind: incidents.RulesFault, Call: id, Request: bytes.Clone(t.request()), AdmittedMs: t.AdmittedMs, Fault: why,
	})
}

// faultedCall is the call under which the incident of a task that can't fail is filed.
func (t liveTask) faultedCall() call {
	for i := range t.callCount() {
		if call := t.call(i); call.changesOutside() {
			return call
		}
	}
	// It has committed, and has yet to send anything.
	for i := range t.callCount() {
		if call := t.call(i); call.Stage == wire.Call_NEEDED {
			return call
		}
	}
	return t.call(0)
}

// setFault counts the task's calls afresh, since their standing depends on it.
func (t liveTask) setFault(why string) {
	t.ownRare().Fault = why
	for i := range t.callCount() {
		t.call(i).change(func() {})
	}
}

// retryAfterFault follows the closing of an incident.
func (e *Engine) retryAfterFault(incident *wire.Incident) {
	tenant, id, _ := callid.Parse(incident.Call)
	if task := e.named(taskKey{tenant, id}); task.exists() && !task.isDecided() && incident.Kind == incidents.RulesFault && task.AdmittedMs == incident.AdmittedMs {
		task.setFault("")
		e.wake(task)
	}
}
