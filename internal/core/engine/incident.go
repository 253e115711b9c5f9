package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/wire"
)

// An incident is proof that an outside system did something other than what a task's
// record says, or will say. The record never changes. The incident is kept beside it
// until a person closes it, and the histories are amended to allow for it.

// The kinds of incident.
const (
	// VoidedButPerformed: a person or the system said that the attempt never happened.
	VoidedButPerformed = "voided_but_performed"
	// PerformedButVoid: a person said that the attempt was performed.
	PerformedButVoid = "performed_but_void"
	// DifferentReply: the attempt was performed, but not with the reply that was believed.
	DifferentReply = "different_reply"
	// PerformedTwice: the action log has the attempt more than once, or it got two replies.
	PerformedTwice = "performed_twice"
	// RulesFault: the rules went wrong after the attempt was made. See fault.go.
	RulesFault = "rules_fault"
)

const (
	// maxReportedIncidents bounds those that are kept, open or closed, on a person's evidence.
	maxReportedIncidents = 4096
	// incidentSweepTicks is how often old incidents are looked for.
	incidentSweepTicks = 64
)

func tenantOf(incident *wire.Incident) string {
	tenant, _, _ := ParseCall(incident.Call)
	return tenant
}

func (e *Engine) findIncident(id string) (int, bool) {
	return slices.BinarySearchFunc(e.state.Incidents, id, func(incident *wire.Incident, id string) int {
		return strings.Compare(incident.Id, id)
	})
}

// incidentsUnder returns those whose ids begin with the prefix.
func (e *Engine) incidentsUnder(prefix string) []*wire.Incident {
	first, _ := e.findIncident(prefix)
	end := first
	for end < len(e.state.Incidents) && strings.HasPrefix(e.state.Incidents[end].Id, prefix) {
		end++
	}
	return e.state.Incidents[first:end]
}

// raise opens an incident, unless the same proof has come before.
func (e *Engine) raise(incident *wire.Incident) {
	if _, known := e.findIncident(incident.Id); known {
		return
	}
	tenant := tenantOf(incident)
	incident.AtMs, incident.Stray = e.state.NowMs, e.Owner(tenant) != e.cell
	e.table.digest.add(incident.Id, incident.Truth)
	e.insertIncident(incident)
	e.incidentsChanged(tenant)
}

func (e *Engine) insertIncident(incident *wire.Incident) {
	i, _ := e.findIncident(incident.Id)
	e.state.Incidents = slices.Insert(e.state.Incidents, i, incident)
	e.amend(incident)
}

func (e *Engine) incidentsChanged(tenant string) {
	if e.stage(tenant) == wire.Move_FROZEN {
		// The destination may already have the last page, which lacks this change.
		e.endMove(e.tenancy(tenant), e.cell)
	}
	e.limitIncidents()
}

// closeIncidents accepts a closure only if its words are then kept. So a copy of one that
// took effect is accepted again, and any other that finds nothing open is told who came first.
func (e *Engine) closeIncidents(closure *wire.Closure) Receipt {
	var kept bool
	var latest *wire.Signature
	for _, incident := range e.incidentsUnder(closure.Call + "/") {
		if !e.answersFor(incident) {
			continue
		}
		if incident.Closed == nil {
			incident.Closed = &wire.Signature{By: closure.By, Why: closure.Why, AtMs: e.state.NowMs}
			tenant, id, _ := ParseCall(incident.Call)
			e.fileChange("incident", closure.By, tenant, id, incident.Request)
			e.incidentsChanged(tenant)
			e.retryAfterFault(incident)
		}
		kept = kept || incident.Closed.By == closure.By && incident.Closed.Why == closure.Why
		if incident.Closed.AtMs >= latest.GetAtMs() {
			latest = incident.Closed
		}
	}
	switch {
	case kept:
		return Receipt{}
	case latest == nil:
		return Receipt{Refusal: NoIncident}
	}
	at := time.UnixMilli(latest.AtMs).UTC().Format(time.RFC3339)
	return Receipt{Refusal: AlreadyClosed, Why: fmt.Sprintf("%s closed it at %s, with the note %q", latest.By, at, latest.Why)}
}

// answersFor is false for a copy that a move has left in a cell which does not own the tenant.
func (e *Engine) answersFor(incident *wire.Incident) bool {
	return incident.Stray || e.Owner(tenantOf(incident)) == e.cell
}

func (e *Engine) isOpen(incident *wire.Incident) bool {
	return incident.Closed == nil && e.answersFor(incident)
}

// isOpenProof leaves out the faults of the rules. Each of those holds up only its own task,
// and its tenant's share of the tasks in flight bounds them.
func (e *Engine) isOpenProof(incident *wire.Incident) bool {
	return incident.Kind != RulesFault && e.isOpen(incident)
}

// OpenIncidents counts those that wait for a person.
func (e *Engine) OpenIncidents() int { return e.countIncidents(e.isOpen) }

func (e *Engine) countIncidents(counts func(*wire.Incident) bool) (count int) {
	for _, incident := range e.state.Incidents {
		if counts(incident) {
			count++
		}
	}
	return count
}

// roomForEvidence keeps a tenant's people within its share of the incidents. An action log
// can be read again later, but a late reply comes only once. So half of the room for open
// ones is kept for replies.
func (e *Engine) roomForEvidence(tenant string) error {
	var open, reported fair.Share
	for _, incident := range e.state.Incidents {
		if e.isOpenProof(incident) {
			open.Take(tenantOf(incident))
		}
		if incident.Reporter != "" {
			reported.Take(tenantOf(incident))
		}
	}
	switch {
	case !open.Room(tenant, maxOpenIncidents/2):
		return errors.New("too many incidents are open: close some, and then bring this evidence again")
	case !reported.Room(tenant, maxReportedIncidents):
		return errors.New("too many incidents have been raised on evidence: bring this again once some have passed retention")
	}
	return nil
}

// expireIncidents keeps an open incident for good. It keeps any other for as long as
// records are kept, and while its proof could raise it again, which is while the task is known.
func (e *Engine) expireIncidents() {
	if e.state.Ticks%incidentSweepTicks != 0 || len(e.state.Incidents) == 0 {
		return
	}
	e.limitIncidents() // A move may have changed the count.
	e.state.Incidents = slices.DeleteFunc(e.state.Incidents, func(incident *wire.Incident) bool {
		return !e.isOpen(incident) && e.stage(tenantOf(incident)) != wire.Move_COPIED && e.outlasted(incident)
	})
}

func (e *Engine) outlasted(incident *wire.Incident) bool {
	if max(incident.AtMs, incident.Closed.GetAtMs()) > e.expiredMS() {
		return false
	}
	_, known := e.findAttempt(incident.Call)
	return !known
}

// Incidents returns copies of those that this cell answers for, open or closed.
func (e *Engine) Incidents() []*wire.Incident { return e.copyIncidents(e.answersFor) }

// IncidentsOf is Incidents for the task that has that id now, which may have no record.
func (e *Engine) IncidentsOf(tenant, id string) []*wire.Incident {
	names := ":" + tenant + ":" + id + ":"
	found := e.copyIncidents(func(incident *wire.Incident) bool {
		if !strings.Contains(incident.Call, names) { // This is far quicker than parsing each.
			return false
		}
		itsTenant, itsID, _ := ParseCall(incident.Call)
		return itsTenant == tenant && itsID == id && e.answersFor(incident)
	})
	if len(found) == 0 {
		return nil
	}
	// An open incident outlasts its task's record, after which another task may take the id.
	takenMS, _ := e.Horizon()
	earlierMS := e.held(tenant, id).GetAdmittedMs() - takenMS
	return slices.DeleteFunc(found, func(incident *wire.Incident) bool { return incident.AdmittedMs <= earlierMS })
}

func (e *Engine) copyIncidents(wanted func(*wire.Incident) bool) (copies []*wire.Incident) {
	for _, incident := range e.state.Incidents {
		if wanted(incident) {
			copies = append(copies, proto.CloneOf(incident))
		}
	}
	return copies
}
