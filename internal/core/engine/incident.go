package engine

import (
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// Package incidents keeps them. This file has what they do to the rest of the cell.

// incidentSweepTicks is how often old incidents are looked for.
const incidentSweepTicks = 64

// HaltIncidents is the reason why a cell is halted while it has too many open incidents.
const HaltIncidents = "incidents"

// raise opens an incident, unless the same proof has come before.
func (e *Engine) raise(incident *wire.Incident) {
	if e.incidents.Open(incident, e.state.NowMs) {
		e.table.Digest.Add(incident.Id, incident.Truth)
		e.events.TellRaised(incident)
		e.amend(incident)
		e.incidentsChanged(incidents.TenantOf(incident))
	}
}

func (e *Engine) incidentsChanged(tenant string) {
	e.homes.UndoIfFrozen(tenant)
	e.limitIncidents()
}

// limitIncidents stops what raises incidents once too many are open. If that is a system's only instance,
// which every tenant needs, the cell halts. Any other instance is only distrusted: its tenants get no
// new task, none of their tasks passes its point of no return, and none that is parked is resumed.
func (e *Engine) limitIncidents() {
	tooMany := e.incidents.IsFull()
	var distrusted []string
	if tooMany {
		distrusted = e.incidents.Culprits()
	}
	confined := e.pool.Distrust(distrusted)
	e.setHalt(HaltIncidents, tooMany && !confined)
}

func (e *Engine) expireIncidents() {
	if e.state.Ticks%incidentSweepTicks != 0 || len(e.incidents.All()) == 0 {
		return
	}
	e.limitIncidents() // A move may have changed the count.
	e.incidents.Expire(e.ages.ExpiredMS(), func(call string) bool {
		_, known := e.findAttempt(call)
		return known
	})
}

// closeIncidents accepts a closure only if its words are then kept. So a copy of one that
// took effect is accepted again, and any other that finds nothing open is told who came first.
func (e *Engine) closeIncidents(closure *wire.Closure) Receipt {
	var kept bool
	var latest *wire.Signature
	for _, incident := range e.incidents.Under(closure.Call + "/") {
		if !e.incidents.AnswersFor(incident) {
			continue
		}
		if incident.Closed == nil {
			incident.Closed = &wire.Signature{By: closure.By, Why: closure.Why, AtMs: e.state.NowMs}
			tenant, id, _ := callid.Parse(incident.Call)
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

// OpenIncidents counts those that wait for a person.
func (e *Engine) OpenIncidents() int { return e.incidents.CountOpen() }

// Incidents returns copies of those that this cell answers for, open or closed.
func (e *Engine) Incidents() []*wire.Incident { return e.incidents.Copy(e.incidents.AnswersFor) }

// IncidentsOf is Incidents for the task that has that id now, which may have no record.
func (e *Engine) IncidentsOf(tenant, id string) []*wire.Incident {
	found := e.incidents.CopyOfTask(tenant, id)
	if len(found) == 0 {
		return nil
	}
	// An open incident outlasts its task's record, after which another task may take the id.
	takenMS, _ := e.ages.Horizon()
	earlierMS := e.held(tenant, id).GetAdmittedMs() - takenMS
	return slices.DeleteFunc(found, func(incident *wire.Incident) bool { return incident.AdmittedMs <= earlierMS })
}
