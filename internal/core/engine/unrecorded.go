package engine

import (
	"bytes"
	"slices"
	"strconv"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
)

// Every call that an action log shows as performed must be explained by a record, unless that
// may have expired. One that is not was made by a history which the cell has forgotten, and
// which was replayed from logs that were not whole, or that it went on without.
//
// It is the cell that decides this, in its log. Whoever reads the action log can't see every
// task at one moment, and a mistake would add to a history what never happened.

// precedes reports whether an attempt is of an earlier task under the same id. One that bears the
// task's own number is not, though a wrong clock may have dated it so: the earlier task's are lower.
func (e *Engine) precedes(attempt *wire.Evidence, task *wire.Task) bool {
	if cell, number := callid.Origin(attempt.Call); cell == task.Cell && (number == task.Position || number == task.Admission) {
		return false
	}
	takenMS, _ := e.ages.Horizon()
	return e.timeOf(attempt) <= task.AdmittedMs-takenMS
}

// mayHaveExpired reports whether the record that explained a line may be gone.
func (e *Engine) mayHaveExpired(tenant string, attempt *wire.Evidence) bool {
	atMS, settings := attempt.AtUs/1000, e.state.Settings
	if atMS == 0 || atMS > e.state.NowMs+ages.MaxSkewMS {
		return e.ages.ForgottenMS(tenant) != 0
	}
	goneMS := e.GoneMS()
	if dateMS := e.homes.Tenancy(tenant).GetForgottenMs(); dateMS != 0 { // Its last cell may have had a shorter retention.
		goneMS = max(goneMS, min(dateMS+settings.GetWindowMs(), e.ages.WindowStartMS(tenant)))
	}
	return atMS <= goneMS+e.ages.SkewMS()
}

// weighUnrecorded takes evidence of an attempt that no task here is known to have made. It
// returns the request of the task that it is about, if that is known.
func (e *Engine) weighUnrecorded(evidence *wire.Evidence) (request []byte) {
	tenant, id, _ := callid.Parse(evidence.Call)
	if !IsCallID(e.rules, evidence.Call) || e.specOf(evidence).Harmless || e.isOfLostFact(evidence) {
		return nil
	}
	// A replay has sorted the lines of a task that has not ended from those of earlier ones under its
	// id. Any other line may be of one of those, and must then stop no call of this one.
	held, atMS := e.held(tenant, id), e.timeOf(evidence)
	sorted := held != nil && held.EndedMs == 0 && waiting.IsReplayed(e.state, tenant)
	if held != nil && e.precedes(evidence, held) || !sorted && e.mayHaveExpired(tenant, evidence) {
		return nil
	}
	if request = e.rules.Rebuild(e.specOf(evidence).index, evidence.Request, atMS); request == nil {
		request = bytes.Clone(held.GetRequest())
	}
	kind, call := planning.Unexplained, (*wire.Call)(nil)
	if held != nil {
		kind, call = incidents.VoidedButPerformed, ondisk.CallNamed(held, callid.Name(evidence.Call))
		if call.GetStage() == wire.Call_ANSWERED {
			kind = incidents.PerformedTwice
		}
	}
	for i, reply := range evidence.Replies {
		hasReply := func(incident *wire.Incident) bool { return bytes.Equal(incident.Truth, reply) }
		earlier := e.incidents.Under(evidence.Call + "/")
		if bytes.Equal(call.GetReply(), reply) || i < len(earlier) || slices.ContainsFunc(earlier, hasReply) {
			continue
		}
		incident := &wire.Incident{
			Id: evidence.Call + "/" + kind, Kind: kind, Call: evidence.Call, Instance: evidence.Instance, Request: request, AdmittedMs: max(atMS, held.GetAdmittedMs()),
			Truth: bytes.Clone(reply), Reporter: evidence.By,
		}
		if i > 0 {
			incident.Id, incident.Kind = evidence.Call+"/"+incidents.PerformedTwice+"/"+strconv.Itoa(i), incidents.PerformedTwice
			incident.AdmittedMs = max(incident.AdmittedMs, min(evidence.LastAtUs/1000, e.state.NowMs))
		}
		e.raise(incident)
	}
	if task := e.named(taskKey{tenant, id}); task.exists() && len(evidence.Replies) > 0 && task.resends(request) {
		task.takeUnrecorded(evidence)
	}
	return request
}

// resends reports whether the task is that request again, and not another under its id.
func (t liveTask) resends(request []byte) bool {
	if bytes.Equal(request, t.request()) {
		return true
	}
	first, err := t.engine.rules.Start(request)
	return err == nil && first.Same(programOf(t.engine.rules, t.saved()))
}

// repeatsForgotten reports whether an incident is about this same call, made at another position.
func (c call) repeatsForgotten(incident *wire.Incident) bool {
	t := c.task
	if incident.AdmittedMs < t.AdmittedMs {
		return false // It is about an earlier task under the id, if not about another.
	}
	tenant, id, _ := callid.Parse(incident.Call)
	return tenant == t.tenantName() && id == t.id() && callid.Name(incident.Call) == c.spec.Name && t.resends(incident.Request)
}

// takeUnrecorded keeps a resend that is in flight from repeating what a forgotten history did for
// it. A moment later, it would have been refused.
func (t liveTask) takeUnrecorded(attempt *wire.Evidence) {
	index := t.engine.specOf(attempt).index
	if !t.isDecided() {
		t.doubtCallBefore(attempt)
	}
	mayAct := false
	for i := range index {
		mayAct = mayAct || !t.call(i).spec.Harmless && t.call(i).unfinished()
	}
	switch call := t.call(index); {
	case t.isDecided():
	case mayAct && t.canFail():
		// The forgotten history may have made that earlier call too, and there is no reply to go by.
		t.decide(Outcome{planning.Unexplained, Fenced})
	case call.isPresumed():
		call.change(func() { call.unbind(wire.Call_NEEDED) })
		t.takeLogged(attempt)
	case call.made() || call.Voids > 0:
		call.takeProof()
	case t.takeLogged(attempt):
		t.takePosition()
	}
}

// doubtCallBefore follows proof of a call that the rules make only after another. That one was
// performed too, so the task may neither make it nor fail. It is in doubt until its own log is shown.
// Its id is taken to be a first attempt's. If the log has another, that takes its place.
func (t liveTask) doubtCallBefore(attempt *wire.Evidence) {
	index, follows := FindCall(t.engine.rules, t.engine.specOf(attempt).Follows)
	if !follows || callid.IsFact(t.id()) || t.call(index).spec.Harmless || t.call(index).made() {
		return
	}
	call, forgotten := t.call(index), &wire.Task{Tenant: t.tenantName(), Id: t.id(), Version: callid.Version(attempt.Call)}
	forgotten.Cell, forgotten.Position = callid.Origin(attempt.Call)
	before := &wire.Evidence{Call: ondisk.AttemptID(forgotten, call.spec.Name, 1), Replies: [][]byte{[]byte(proof.Unreadable)}, AtUs: attempt.AtUs}
	if t.takeLogged(before) && call.inDoubt() {
		call.stopAsking() // The task would go on to calls whose logs may be still to come.
		t.takePosition()
		t.doubtCallBefore(before)
	}
}

// isPresumed reports whether the call is in doubt only by doubtCallBefore's word.
func (c call) isPresumed() bool {
	return c.isLogged() && c.Binding.Stopped && len(c.rare().LoggedRequest)+len(c.rare().Heard) == 0
}

// doubtIfFollowed follows the void of an attempt that was out when proof came of a later call.
func (c call) doubtIfFollowed() {
	for i := range c.task.callCount() {
		if later := c.task.call(i); c.rare().LoggedAttempt == 0 && later.spec.Follows == c.spec.Name && later.isLogged() {
			c.task.doubtCallBefore(&wire.Evidence{Call: later.attemptID()})
		}
	}
}

// actedUnrecorded reports whether a task that has no record is known to have acted under that
// id, or as its override. To admit a resend would make its calls again.
func (e *Engine) actedUnrecorded(tenant, id string) bool {
	return slices.ContainsFunc(e.incidents.Proofs(), func(incident *wire.Incident) bool {
		if incident.Kind != planning.Unexplained || incident.AdmittedMs <= e.ages.ExpiredMS() {
			return false
		}
		t, i, _ := callid.Parse(incident.Call)
		return t == tenant && SendersID(i) == SendersID(id)
	})
}
