package engine

import (
	"bytes"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
)

// Package proof weighs what turns up against what the cell believed. This file finds the attempt, and has its call take the proof.

// findAttempt also finds the attempts that a tenant made in another cell.
func (e *Engine) findAttempt(id string) (found proof.Attempt, made bool) {
	tenant, name, _ := callid.Parse(id)
	index, known := FindCall(e.rules, callid.Name(id))
	if callid.Attempt(id) == 0 || !known {
		return proof.Attempt{}, false
	}
	a := proof.Attempt{ID: strings.Clone(id), Number: callid.Attempt(id), Name: e.calls[index].Name, Index: index, Harmless: e.calls[index].Harmless}
	var program Program
	if task := e.named(taskKey{tenant, name}); task.exists() {
		a.Task, program = task.saved(), e.program
		if call := task.call(index); call.unfinished() {
			a.Live = call.saved
		}
	} else if record := e.storedRecord(taskKey{tenant, name}); record != nil {
		a.Task, program = e.decodeRecord(record)
	}
	if program == nil {
		return proof.Attempt{}, false
	}
	a.Program, a.Reader = program, e.judge.ReaderOf(a.Task.Request, index)
	if a.Call() == nil || ondisk.AttemptID(a.Task, a.Name, a.Number) != id {
		return proof.Attempt{}, false
	}
	return a, a.WasMade()
}

// takeProof keeps a call from being made again once an earlier attempt is known to
// have been performed. That attempt's reply becomes the call's.
//
// Say attempt 1 was wrongly voided. If its reply comes before attempt 2 is bound, there
// is no attempt 2. If it comes while attempt 2 is out, that can't be recalled, but should
// it turn out void there is no attempt 3.
func (c call) takeProof() {
	e, task := c.task.engine, c.task
	if c.Stage != wire.Call_NEEDED || len(e.incidents.Proofs()) == 0 {
		return
	}
	proves, performed := c.provesPerformed(), false
	var partial *wire.Incident
	for _, incident := range e.incidents.Proofs() {
		if !proves(incident) {
			continue
		}
		if performed = true; !wire.IsNotFinal(incident.Truth) && task.engine.program.Understands(c.spec.index, incident.Truth) {
			incident.Taken, c.ownRare().Taken = true, callid.Attempt(incident.Call)
			e.amend(incident) // The task's own record will show it now.
			c.answer(incident.Truth)
			return
		}
		if c.reader().Proves(incident.Truth) {
			partial = incident
		}
	}
	if !performed {
		return
	}
	// There is no reply to go by, so a person must say how the call ended.
	c.doubtUnsent()
	c.stopAsking()
	c.madeToName = c.instance().Name
	if partial != nil {
		// They can't deny what it left to count, so the task's own record will show that.
		partial.Taken, c.ownRare().Heard = true, partial.Truth
		e.amend(partial)
	}
}

// provesPerformed returns a test of whether an incident shows that some attempt at the call was performed.
func (c call) provesPerformed() func(*wire.Incident) bool {
	own := callid.AttemptsPrefix(c.attemptID())
	return func(incident *wire.Incident) bool {
		return incident.Kind == incidents.VoidedButPerformed && (strings.HasPrefix(incident.Call, own) || c.repeatsForgotten(incident))
	}
}

// takeEvidence weighs what a person found in an action log.
func (e *Engine) takeEvidence(evidence *wire.Evidence) Receipt {
	tenant, _, _ := callid.Parse(evidence.Call)
	if e.Halt() == "" && e.homes.Owns(tenant) && waiting.Waits(e.state, tenant) {
		return Receipt{} // Its replay will show that line, and the other tenants' must be weighed meanwhile.
	}
	if refusal := e.Serves(tenant); refusal != Accepted {
		return Receipt{Refusal: refusal, Owner: e.Owner(tenant)}
	}
	if err := e.incidents.RoomForEvidence(tenant); err != nil {
		return Receipt{Refusal: Declined, Why: err.Error()}
	}
	if !proof.IsSound(evidence) {
		return Receipt{Refusal: Malformed}
	}
	before := len(e.incidents.All())
	if request := e.weighEvidence(evidence); len(e.incidents.All()) > before {
		_, id, _ := callid.Parse(evidence.Call)
		e.fileChange("evidence", evidence.By, tenant, id, request)
	}
	return Receipt{}
}

// weighEvidence returns the request of the task that it is about, if that is known.
func (e *Engine) weighEvidence(evidence *wire.Evidence) (request []byte) {
	a, made := e.findAttempt(evidence.Call)
	if !made {
		return e.weighUnrecorded(evidence)
	}
	e.judge.WeighLog(a, evidence)
	return a.Task.Request
}

func (c call) reader() proof.Reader {
	return c.task.engine.judge.ReaderOf(c.task.request(), c.spec.index)
}

// retakeProof ends the doubt that takeProof began because it had only that partial reply.
func (c call) retakeProof(partial []byte) {
	if c.Binding.Stopped && c.Binding.Nonce == 0 && bytes.Equal(c.rare().Heard, partial) {
		c.change(func() { c.unbind(wire.Call_NEEDED) })
		c.takeProof()
	}
}

// keepAsProof takes a reply that can't answer its call, because it is partial, abridged or unasked.
// If it proves nothing, a person may still say that nothing was done.
func (c call) keepAsProof(reply []byte, shim string) {
	e, reader := c.task.engine, c.reader()
	if c.spec.Harmless || !reader.Proves(reply) {
		return
	}
	if len(c.rare().Heard) == 0 || reader.Yields(c.rare().Heard, reply) && !reader.IsPartial(reply) {
		c.notePerformed(bytes.Clone(reply))
	} else if a, made := e.findAttempt(c.attemptID()); made {
		e.judge.WeighSecond(a, c.rare().Heard, reply, shim)
	}
}

// contradicts reports whether a reply, or with no body a void, goes against the proof that was
// kept of the attempt which is out. bySystem is false for a person's word, whose ref may be made up.
func (c call) contradicts(body []byte, bySystem bool) bool {
	switch heard := c.rare().Heard; {
	case len(body) == 0 && bySystem && c.redeliveries() > 0:
		return true // It speaks only of the first sending.
	case len(heard) == 0:
		return false
	case len(body) == 0:
		return len(proof.ProofOf(c.saved().Binding)) > 0
	case c.reader().IsPartial(heard):
		return !bySystem && c.reader().Amends(body, heard)
	case bySystem && c.reader().Yields(heard, body):
		return false
	default:
		return !c.task.engine.program.Agree(c.spec.index, heard, body)
	}
}

// weighHeard comes before a reply answers its call.
func (c call) weighHeard(reply *wire.Reply) {
	if len(c.rare().Heard) == 0 {
		return
	}
	if a, made := c.task.engine.findAttempt(c.attemptID()); made {
		c.task.engine.judge.WeighHeard(a, c.rare().Heard, reply)
	}
}

// judged is the cell and its rules, as its judge knows them.
type judged struct{ e *Engine }

func (j judged) CheckReply(call int, reply []byte) error { return j.e.rules.CheckReply(call, reply) }
func (j judged) Sent(call int, task *wire.Task) string   { return j.e.rules.Sent(call, task) }
func (j judged) Raise(incident *wire.Incident)           { j.e.raise(incident) }

func (j judged) Rebuild(call int, logged []byte, atMS int64) []byte {
	return j.e.rules.Rebuild(call, logged, atMS)
}

func (j judged) Amends(request []byte, call int, believed, truth []byte) bool {
	fresh, _ := j.e.rules.Start(request)
	return len(fresh.Amend(call, believed, truth)) > 0
}

func (j judged) Correct(incident *wire.Incident) {
	j.e.table.Digest.Add(incident.Id, incident.Truth)
	j.e.amend(incident)
	j.e.incidentsChanged(incidents.TenantOf(incident))
}

func (j judged) TakeProof(saved *wire.Task, call int) {
	if task := j.e.named(taskKey{saved.Tenant, saved.Id}); task.exists() {
		task.call(call).takeProof()
	}
}

func (j judged) RetakeProof(saved *wire.Task, call int, partial []byte) {
	if task := j.e.named(taskKey{saved.Tenant, saved.Id}); task.exists() {
		task.call(call).retakeProof(partial)
	}
}
