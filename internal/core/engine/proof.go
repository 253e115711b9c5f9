package engine

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// A person who resolves a call can be wrong, and so can a system that calls one void.
// The truth may then turn up later: in a reply that was stuck in a connection or in a
// shim's journal, or in the system's action log. This file holds it against what the
// cell believed. Where they differ, there has been an incident.

// An attempt is one that a task made, whether or not the task has ended.
type attempt struct {
	id      string
	number  uint32
	task    *wire.Task
	program Program
	spec    *declaredCall
	reader  replyReader
	// If the task is in flight, task is a copy. Until its call has finished, that may change as the attempt
	// is weighed, so live is then the call itself.
	live call
	// heard is the system's first reply, if a late one is being weighed against somebody's word.
	heard []byte
}

// An informant brings proof of what became of an attempt. It is either a shim or a person.
type informant struct{ shim, person string }

// attemptNumber returns 0 for an id that has none.
func attemptNumber(id string) uint32 {
	number, _ := strconv.ParseUint(id[strings.LastIndexByte(id, ':')+1:], 10, 32)
	return uint32(number)
}

// attemptsPrefix begins the id of each attempt at that one's call.
func attemptsPrefix(id string) string { return id[:strings.LastIndexByte(id, ':')+1] }

// findAttempt also finds the attempts that a tenant made in another cell.
func (e *Engine) findAttempt(id string) (found attempt, made bool) {
	tenant, name, _ := callid.Parse(id)
	index, known := FindCall(e.rules, callid.Name(id))
	if attemptNumber(id) == 0 || !known {
		return attempt{}, false
	}
	a := attempt{id: strings.Clone(id), number: attemptNumber(id), spec: &e.calls[index]}
	if task := e.named(taskKey{tenant, name}); task.exists() {
		a.task, a.program = task.saved(), e.program
		if call := task.call(index); call.unfinished() {
			a.live = call
		}
	} else if record := e.storedRecord(taskKey{tenant, name}); record != nil {
		a.task, a.program = e.decodeRecord(record)
	}
	if a.program == nil || a.call() == nil || AttemptID(a.task, a.spec.Name, a.number) != id {
		return attempt{}, false
	}
	a.reader = e.readerOf(a.task.Request, index)
	call := a.call()
	return a, a.number <= call.Voids || a.number == call.Voids+1 && LatestIsMade(call)
}

// LatestIsMade reports whether the call has had an attempt after those that were voided.
func LatestIsMade(call *wire.Call) bool {
	return call.Stage == wire.Call_BOUND || call.Stage == wire.Call_ANSWERED && call.Taken == 0
}

// call returns nil if the build that ran the task had no such call.
func (a attempt) call() *wire.Call {
	if a.live.exists() {
		return a.live.saved()
	}
	return callNamed(a.task, a.spec.Name)
}

// settled returns nil unless the attempt ended on somebody's word.
func (a attempt) settled() *wire.Settled { return settledOf(a.task, a.id) }

func settledOf(task *wire.Task, id string) *wire.Settled {
	number := attemptNumber(id)
	for _, settled := range task.GetSettled() {
		folded := settled.VoidFrom != 0 && settled.VoidFrom <= number && number < attemptNumber(settled.Call)
		if settled.Call == id || folded && callid.Name(settled.Call) == callid.Name(id) {
			return settled
		}
	}
	return nil
}

// InstanceOf names the instance that one of the task's attempts went to.
func InstanceOf(task *wire.Task, id string) string {
	if settled := settledOf(task, id); settled != nil && settled.Instance != nil {
		return *settled.Instance
	}
	return callNamed(task, callid.Name(id)).GetInstance()
}

func (a attempt) instance() string { return InstanceOf(a.task, a.id) }

// believed returns the reply that the cell holds for the attempt, which is empty if
// that is void. It holds none while the attempt is out.
func (a attempt) believed() (reply []byte, held bool) {
	if settled := a.settled(); settled != nil {
		return settled.Reply, true
	}
	if a.number <= a.call().Voids {
		return nil, true
	}
	return a.call().Reply, a.call().Stage == wire.Call_ANSWERED
}

// contradiction returns the kind of incident that the truth proves, or "".
func (a attempt) contradiction(truth []byte) string {
	believed, held := a.believed()
	switch {
	case !held, len(believed) == 0 && len(truth) == 0:
	case len(believed) > 0 && len(truth) > 0:
		if !a.program.Agree(a.spec.index, believed, truth) {
			return incidents.DifferentReply
		}
	case a.spec.Harmless: // Whether such a call was performed matters to nobody.
	case len(truth) == 0:
		return incidents.PerformedButVoid
	default:
		return incidents.VoidedButPerformed
	}
	return ""
}

func (a attempt) incident(kind string, truth []byte, from informant) *wire.Incident {
	believed, _ := a.believed()
	incident := &wire.Incident{
		Id: a.id + "/" + kind, Kind: kind, Call: a.id, Instance: a.instance(), Request: a.task.Request, AdmittedMs: a.task.AdmittedMs,
		Believed: bytes.Clone(believed), Truth: bytes.Clone(truth), Shim: strings.Clone(from.shim), Reporter: from.person,
		Taken: kind == incidents.VoidedButPerformed && a.call().Taken == a.number,
	}
	if string(truth) == Unreadable {
		incident.Id += "/unreadable" // The same proof may yet come in a form that can be read.
	}
	for _, r := range a.task.Resolutions {
		if r.Reply.GetCall() == a.id {
			incident.Resolved = &wire.Signature{By: r.By, Why: r.Why, AtMs: r.AtMs}
		}
	}
	return incident
}

// weigh raises an incident if the truth contradicts what was believed of the attempt.
func (e *Engine) weigh(a attempt, truth []byte, from informant) {
	kind := a.contradiction(truth)
	if kind == "" || kind == incidents.PerformedButVoid && e.stoodForAnother(a) {
		return
	}
	e.raise(a.incident(kind, truth, from))
	if task := e.named(taskKey{a.task.Tenant, a.task.Id}); task.exists() {
		task.call(a.spec.index).takeProof()
	}
}

// stoodForAnother reports whether the attempt was never sent, and what a person said of it is true
// of an earlier one. takeProof asks for such a word when that one's reply can't be read.
func (e *Engine) stoodForAnother(a attempt) bool {
	said := a.settled()
	return said != nil && said.Shim == "" && slices.ContainsFunc(e.incidents.Under(attemptsPrefix(a.id)), func(incident *wire.Incident) bool {
		return incident.Kind == incidents.VoidedButPerformed && attemptNumber(incident.Call) < a.number &&
			a.bearsOut(incident.Truth, said.Reply)
	})
}

func (a attempt) bearsOut(truth, said []byte) bool {
	if a.reader.isPartial(truth) {
		return a.reader.proves(truth) && !a.reader.amends(said, truth)
	}
	return a.program.Agree(a.spec.index, said, truth)
}

// takeProof keeps a call from being made again once an earlier attempt is known to
// have been performed. That attempt's reply becomes the call's.
//
// Say attempt 1 was wrongly voided. If its reply comes before attempt 2 is bound, there
// is no attempt 2. If it comes while attempt 2 is out, that can't be recalled, but should
// it turn out void there is no attempt 3.
func (c call) takeProof() {
	e, task := c.task.engine, c.task
	if c.Stage != wire.Call_NEEDED || len(e.incidents.All()) == 0 {
		return
	}
	proves, performed := c.provesPerformed(), false
	var partial *wire.Incident
	for _, incident := range e.incidents.All() {
		if !proves(incident) {
			continue
		}
		if performed = true; !wire.IsNotFinal(incident.Truth) && task.engine.program.Understands(c.spec.index, incident.Truth) {
			incident.Taken, c.ownRare().Taken = true, attemptNumber(incident.Call)
			e.amend(incident) // The task's own record will show it now.
			c.answer(incident.Truth)
			return
		}
		if c.reader().proves(incident.Truth) {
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
	own := attemptsPrefix(c.attemptID())
	return func(incident *wire.Incident) bool {
		return incident.Kind == incidents.VoidedButPerformed && (strings.HasPrefix(incident.Call, own) || c.repeatsForgotten(incident))
	}
}

// takeEvidence weighs what a person found in an action log.
func (e *Engine) takeEvidence(evidence *wire.Evidence) Receipt {
	tenant, _, _ := callid.Parse(evidence.Call)
	if refusal := e.Serves(tenant); refusal != Accepted {
		return Receipt{Refusal: refusal, Owner: e.Owner(tenant)}
	}
	if err := e.incidents.RoomForEvidence(tenant); err != nil {
		return Receipt{Refusal: Declined, Why: err.Error()}
	}
	if !isSound(evidence) {
		return Receipt{Refusal: Malformed}
	}
	before := len(e.incidents.All())
	if request := e.weighEvidence(evidence); len(e.incidents.All()) > before {
		_, id, _ := callid.Parse(evidence.Call)
		e.fileChange("evidence", evidence.By, tenant, id, request)
	}
	return Receipt{}
}

func isSound(evidence *wire.Evidence) bool {
	return (len(evidence.Replies) > 0 || evidence.Void) && len(evidence.Replies) <= MaxEvidenceReplies &&
		!slices.ContainsFunc(evidence.Replies, func(reply []byte) bool { return len(reply) == 0 })
}

// weighEvidence returns the request of the task that it is about, if that is known.
func (e *Engine) weighEvidence(evidence *wire.Evidence) (request []byte) {
	a, made := e.findAttempt(evidence.Call)
	switch {
	case !made:
		return e.weighUnrecorded(evidence)
	case len(evidence.Replies) == 0:
		if e.provesVoid(a, evidence) {
			e.weigh(a, nil, informant{person: evidence.By})
		}
	default:
		e.weighPerformances(a, evidence)
	}
	return a.task.Request
}

// provesVoid is for a log that has no performance of the attempt. That another instance or controller never performed it is no news.
func (e *Engine) provesVoid(a attempt, evidence *wire.Evidence) bool {
	if evidence.Instance != a.instance() {
		return false
	}
	return a.couldBeVoid()
}

// MaxEvidenceReplies bounds the performances of one attempt that are told apart.
const MaxEvidenceReplies = 16

// weighPerformances holds one performance against what was believed: the one that the
// cell has the reply of, or else the first. Any other is a repeat.
func (e *Engine) weighPerformances(a attempt, evidence *wire.Evidence) {
	from := informant{person: evidence.By}
	e.correctByLog(a, evidence.Replies)
	believed, _ := a.believed()
	own := slices.IndexFunc(evidence.Replies, func(reply []byte) bool { return bytes.Equal(reply, believed) })
	if known := RefOf(e.firstReply(a, &wire.Reply{Unasked: true})); own < 0 {
		own = max(0, slices.IndexFunc(evidence.Replies, func(reply []byte) bool { return sameRef(known, RefOf(reply)) }))
	}
	e.weigh(a, evidence.Replies[own], from)
	if a.spec.Harmless {
		return
	}
	e.weighLoggedRequest(a, evidence)
	e.weighLoggedRepeats(a, evidence, own)
}

// weighLoggedRequest takes a performance of another request for one that the record does not show, so both count.
func (e *Engine) weighLoggedRequest(a attempt, evidence *wire.Evidence) {
	sent := e.rules.Sent(a.spec.index, a.task)
	if !incidents.Differ(sent, evidence.Request) {
		return
	}
	incident := a.incident(incidents.DifferentRequest, evidence.Replies[0], informant{person: evidence.By})
	incident.SentRequest, incident.LoggedRequest = []byte(sent), bytes.Clone(evidence.Request)
	if performed := e.rules.Rebuild(a.spec.index, evidence.Request, a.task.AdmittedMs); performed != nil {
		incident.Request = performed
	}
	e.raise(incident)
}
