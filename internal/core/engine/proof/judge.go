// Package proof holds what turns up about an attempt against what the cell believed. Where they differ, there has been an incident.
//
// A person who resolves a call can be wrong, and so can a system that calls one void. The truth may then
// turn up later: in a reply that was stuck in a connection or in a shim's journal, or in the system's action log.
package proof

import (
	"bytes"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

// A Judge turns proof into incidents. It keeps only the first late reply to each resolved attempt, in the table.
type Judge struct {
	now       present.Cell
	table     *table.Table
	incidents *incidents.Ledger
	rules     Rules
	cell      Cell
}

// Rules are the cell's, as far as proof needs them. A call is its index among theirs.
type Rules interface {
	CheckReply(call int, reply []byte) error
	// Amends reports whether the truth leaves the request something to count that the believed reply does not.
	Amends(request []byte, call int, believed, truth []byte) bool
	Sent(call int, task *wire.Task) string
	Rebuild(call int, logged []byte, atMS int64) (request []byte)
}

// A Cell acts on what a judge finds.
type Cell interface {
	// Raise opens an incident, unless the same proof has come before.
	Raise(*wire.Incident)
	// Correct follows a change of an incident's truth.
	Correct(*wire.Incident)
	// TakeProof and RetakeProof follow those, for the task's call, if that is in flight. The truth was partial before.
	TakeProof(task *wire.Task, call int)
	RetakeProof(task *wire.Task, call int, partial []byte)
}

// New returns one that finds earlier incidents in the ledger.
func New(now present.Cell, t *table.Table, ledger *incidents.Ledger, rules Rules, cell Cell) Judge {
	return Judge{now, t, ledger, rules, cell}
}

// An informant brings proof of what became of an attempt. It is either a shim or a person.
type informant struct{ shim, person string }

// WeighLate takes a reply to an attempt that is over, from a shim that can know of it.
func (j *Judge) WeighLate(a Attempt, reply *wire.Reply) {
	if settled := a.Settled(); settled != nil {
		a.heard = j.heardOf(settled)
	}
	body, from := reply.Body, informant{shim: reply.Shim}
	if len(body) > 0 && !a.Reader.Proves(body) {
		body = []byte(Unreadable) // It shows that the system had the attempt, and nothing more.
	}
	j.correctIncidents(a, body)
	switch first := j.firstReply(a, reply); {
	case len(first) == 0 || len(body) == 0:
		if a.isNews(body) {
			j.weigh(a, body, from)
		}
	case !a.samePerformance(first, body):
		j.weighRepeat(a, first, body, from)
	case !a.Reader.IsPartial(body):
		j.weigh(a, body, from) // It may be the final or corrected form of the first.
	}
	j.keepHeard(a, body)
}

// weigh raises an incident if the truth contradicts what was believed of the attempt.
func (j *Judge) weigh(a Attempt, truth []byte, from informant) {
	kind := a.contradiction(truth)
	if kind == "" || kind == incidents.PerformedButVoid && j.stoodForAnother(a) {
		return
	}
	j.cell.Raise(a.incident(kind, truth, from))
	j.cell.TakeProof(a.Task, a.Index)
}

// stoodForAnother reports whether the attempt was never sent, and what a person said of it is true
// of an earlier one. takeProof asks for such a word when that one's reply can't be read.
func (j *Judge) stoodForAnother(a Attempt) bool {
	said := a.Settled()
	return said != nil && said.Shim == "" && slices.ContainsFunc(j.incidents.Under(callid.AttemptsPrefix(a.ID)), func(incident *wire.Incident) bool {
		return incident.Kind == incidents.VoidedButPerformed && callid.Attempt(incident.Call) < a.Number &&
			a.bearsOut(incident.Truth, said.Reply)
	})
}

// WeighLog takes all that an action log has of the attempt.
func (j *Judge) WeighLog(a Attempt, evidence *wire.Evidence) {
	if len(evidence.Replies) > 0 {
		j.weighPerformances(a, evidence)
	} else if j.provesVoid(a, evidence) {
		j.weigh(a, nil, informant{person: evidence.By})
	}
}

// provesVoid is for a log that has no performance of the attempt. That another instance or controller never performed it is no news.
func (j *Judge) provesVoid(a Attempt, evidence *wire.Evidence) bool {
	if evidence.Instance != a.Instance() {
		return false
	}
	return a.couldBeVoid()
}

// MaxEvidenceReplies bounds the performances of one attempt that are told apart.
const MaxEvidenceReplies = 16

// IsSound reports whether evidence says something, and not too much.
func IsSound(evidence *wire.Evidence) bool {
	return (len(evidence.Replies) > 0 || evidence.Void) && len(evidence.Replies) <= MaxEvidenceReplies &&
		!slices.ContainsFunc(evidence.Replies, func(reply []byte) bool { return len(reply) == 0 })
}

// weighPerformances holds one performance against what was believed: the one that the
// cell has the reply of, or else the first. Any other is a repeat.
func (j *Judge) weighPerformances(a Attempt, evidence *wire.Evidence) {
	from := informant{person: evidence.By}
	j.correctByLog(a, evidence.Replies)
	believed, _ := a.Believed()
	own := slices.IndexFunc(evidence.Replies, func(reply []byte) bool { return bytes.Equal(reply, believed) })
	if known := RefOf(j.firstReply(a, &wire.Reply{Unasked: true})); own < 0 {
		own = max(0, slices.IndexFunc(evidence.Replies, func(reply []byte) bool { return sameRef(known, RefOf(reply)) }))
	}
	j.weigh(a, evidence.Replies[own], from)
	if a.Harmless {
		return
	}
	j.weighLoggedRequest(a, evidence)
	j.weighLoggedRepeats(a, evidence, own)
}

// weighLoggedRequest takes a performance of another request for one that the record does not show, so both count.
func (j *Judge) weighLoggedRequest(a Attempt, evidence *wire.Evidence) {
	sent := j.rules.Sent(a.Index, a.Task)
	if !incidents.Differ(sent, evidence.Request) {
		return
	}
	incident := a.incident(incidents.DifferentRequest, evidence.Replies[0], informant{person: evidence.By})
	incident.SentRequest, incident.LoggedRequest = []byte(sent), bytes.Clone(evidence.Request)
	if performed := j.rules.Rebuild(a.Index, evidence.Request, a.Task.AdmittedMs); performed != nil {
		incident.Request = performed
	}
	j.cell.Raise(incident)
}
