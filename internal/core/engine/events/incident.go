package events

import (
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// What a system did is told once: by its task's event, or else by an incident's that says "amended".
//
// An event can't be taken back, and an incident can change. Say that attempt 1 was wrongly voided, its reply comes while
// attempt 2 is out, and attempt 2 proves void. The task then takes that reply, and its own event tells of it. So an
// incident is told at once, but its amendment only when no task can take it any more. If that is later, or if
// a corrected reply first makes it an amendment, the incident gets a second event. It never gets a third.

// Incidents is what a Log needs to follow a cell's incidents.
type Incidents struct {
	Ledger *incidents.Ledger
	// Amends reports whether the incident adds to a history what its task's record does not show.
	Amends func(*wire.Incident) bool
	// Held returns the task under that id, or nil.
	Held func(tenant, id string) *wire.Task
}

// An event's id is made of what it says, so a restored cell that learns things in another order gives an amendment the same id.
// That has no use, as in format 13, where an incident had only one event.
const (
	useOfNoAmendment = 1
	useOfCorrection  = 2
)

// TellRaised passes over a stray. Its tenant's cell tells of that, or this one if the tenant comes back first.
func (l *Log) TellRaised(incident *wire.Incident) {
	if !incident.Stray {
		l.TellIncident(incident)
	}
}

// TellIfStray follows the return of the incident's tenant.
func (l *Log) TellIfStray(incident *wire.Incident) {
	if incident.Stray {
		l.TellIncident(incident)
	}
}

// TellIncident adds the event of one that no other cell has told of.
func (l *Log) TellIncident(incident *wire.Incident) {
	if incident.Raised { // Any other is known by its call's id.
		l.tellOf(incident, incident.AtMs, l.useByDate(incident.Request))
	} else if l.assess(incident) == wire.Incident_AMENDMENT_TOLD {
		l.tellOf(incident, incident.AtMs, 0)
	} else {
		l.tellOf(incident, incident.AtMs, useOfNoAmendment)
	}
}

// Review follows any change of an incident, and its arrival from another cell.
func (l *Log) Review(incident *wire.Incident) {
	if !l.homes.Owns(incidents.TenantOf(incident)) {
		return
	}
	switch incident.Told {
	case wire.Incident_NO_AMENDMENT, wire.Incident_AMENDMENT_WITHHELD:
		if l.assess(incident) == wire.Incident_AMENDMENT_TOLD {
			l.tellOf(incident, l.now.MS(), 0)
		}
	case wire.Incident_CORRECTED_SINCE_13:
		if l.incidents.Amends(incident) {
			incident.Told = wire.Incident_AMENDMENT_TOLD
			l.tellOf(incident, l.now.MS(), useOfCorrection)
		}
	}
}

// ReviewTask follows a task's commit and its end, after which it takes no more proof of the calls that it has made.
func (l *Log) ReviewTask(tenant, id string) {
	for _, incident := range l.incidents.Ledger.OfTask(tenant, id) {
		l.Review(incident)
	}
}

// assess sets what may be told of the incident now.
func (l *Log) assess(incident *wire.Incident) wire.Incident_Told {
	switch {
	case !l.incidents.Amends(incident):
		incident.Told = wire.Incident_NO_AMENDMENT
	case l.mayBeTaken(incident):
		incident.Told = wire.Incident_AMENDMENT_WITHHELD
	default:
		incident.Told = wire.Incident_AMENDMENT_TOLD
	}
	return incident.Told
}

func (l *Log) mayBeTaken(incident *wire.Incident) bool {
	if incident.Kind != incidents.VoidedButPerformed && incident.Kind != planning.Unexplained {
		return false
	}
	tenant, id, _ := callid.Parse(incident.Call)
	task := l.incidents.Held(tenant, id)
	if task == nil || task.EndedMs != 0 {
		return false
	}
	return ondisk.CallNamed(task, callid.Name(incident.Call)).GetStage() != wire.Call_ANSWERED
}

func (l *Log) tellOf(incident *wire.Incident, atMS int64, use uint64) {
	l.tell(incidents.TenantOf(incident), wire.Marshal(&wire.TenantEvent{AtMs: atMS, Incident: incident, Use: use}), atMS)
}
