package engine

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// A tenant's incidents move with it, in the last page of its records. Proof that comes
// after that still comes to the cell that made the call. It is kept there as a stray,
// and the shim that brought it is asked to take it on to the tenant's new cell.

func soundIncidents(page *wire.Page) bool {
	return !slices.ContainsFunc(page.Incidents, func(incident *wire.Incident) bool {
		return tenantOf(incident) != page.Move.Tenant || !strings.HasPrefix(incident.Id, incident.Call+"/")
	})
}

// adoptIncidents stores those of a page. They replace any copies that this cell has from
// before, since the source still owns the tenant.
func (e *Engine) adoptIncidents(incidents []*wire.Incident) {
	for _, incident := range incidents {
		incident.Stray = false
		if i, known := e.findIncident(incident.Id); known {
			e.state.Incidents[i] = incident
		} else {
			e.insertIncident(incident)
		}
	}
}

// amendArrived follows a tenant's arrival. Its histories may lack what an incident
// proves: the source may never have had this cell's strays, and a history comes again
// only with a new record, which an incident is not.
func (e *Engine) amendArrived(tenant string) {
	for _, incident := range e.state.Incidents {
		if tenantOf(incident) == tenant {
			e.amend(incident)
		}
	}
}

// handOverIncidents notes that the destination has them all, strays too.
func (e *Engine) handOverIncidents(tenant string) {
	for _, incident := range e.state.Incidents {
		incident.Stray = incident.Stray && tenantOf(incident) != tenant
	}
}

// Relays returns the strays that the shim brought, each with the cell to take it to.
// One is returned while it is open, and while it can count against a new task.
func (e *Engine) Relays(shim string) (relays []*wire.Relay) {
	for _, incident := range e.state.Incidents {
		matters := incident.Closed == nil || incident.AtMs > e.WindowStartMS(tenantOf(incident))
		if !incident.Stray || incident.Shim != shim || !matters {
			continue
		}
		if owner := e.Owner(tenantOf(incident)); owner != e.cell {
			reply := &wire.Reply{Call: incident.Call, Body: incident.Truth, Unasked: incident.Kind == PerformedTwice}
			relays = append(relays, &wire.Relay{Cell: owner, Reply: reply})
		}
	}
	return relays
}

// relayedReply rests on the word of one replica of another cell, whose key may be stolen. So it
// never answers a call. It is proof only about a task that has been in that cell, and only within
// its tenant's share of the incidents, so that it can't halt this one. One that is passed over
// comes again.
func (e *Engine) relayedReply(reply *wire.Reply) Refusal {
	a, made := e.findAttempt(reply.Call)
	if !made || e.boundCall(reply.Call).exists() || !e.hasBeenIn(a.task, reply.RelayedBy) || e.roomForEvidence(a.task.Tenant) != nil {
		return Accepted
	}
	return e.lateReply(reply)
}

// hasBeenIn reports whether the task's tenant has left that cell since the task was admitted.
func (e *Engine) hasBeenIn(task *wire.Task, cell string) bool {
	return slices.ContainsFunc(e.tenancy(task.Tenant).GetHome().GetDepartures(), func(left *wire.Departure) bool {
		return left.Cell == cell && left.Version > task.Moves
	})
}
