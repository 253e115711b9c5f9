package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// Relays returns what the shim is to take to other cells: see [incidents.Ledger.Relays].
func (e *Engine) Relays(shim string) []*wire.Relay {
	return e.incidents.Relays(shim, e.ages.WindowStartMS)
}

// amendArrived follows a tenant's arrival. Its histories may lack what an incident
// proves: the source may never have had this cell's strays, and a history comes again
// only with a new record, which an incident is not.
func (e *Engine) amendArrived(tenant string) {
	for _, incident := range e.incidents.All() {
		if incidents.TenantOf(incident) == tenant {
			e.events.TellIfStray(incident)
			e.amend(incident)
		}
	}
}

// relayedReply rests on the word of one replica of another cell, whose key may be stolen. So it
// never answers a call. It is proof only about a task that has been in that cell, and only within
// its tenant's share of the incidents, so that it can't halt this one. One that is passed over
// comes again.
func (e *Engine) relayedReply(reply *wire.Reply) Refusal {
	a, made := e.findAttempt(reply.Call)
	if !made || e.boundCall(reply.Call).exists() || !e.hasBeenIn(a.Task, reply.RelayedBy) || e.incidents.RoomForEvidence(a.Task.Tenant) != nil {
		return Accepted
	}
	return e.lateReply(reply)
}

// hasBeenIn reports whether the task's tenant has left that cell since the task was admitted.
func (e *Engine) hasBeenIn(task *wire.Task, cell string) bool {
	return slices.ContainsFunc(e.homes.Tenancy(task.Tenant).GetHome().GetDepartures(), func(left *wire.Departure) bool {
		return left.Cell == cell && left.Version > task.Moves
	})
}
