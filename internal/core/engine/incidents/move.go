package incidents

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// A tenant's incidents move with it, in the last page of its records. Proof that comes
// after that still comes to the cell that made the call. It is kept there as a stray,
// and the shim that brought it is asked to take it on to the tenant's new cell.

// AreSound checks those of a page.
func AreSound(page *wire.Page) bool {
	return !slices.ContainsFunc(page.Incidents, func(incident *wire.Incident) bool {
		return TenantOf(incident) != page.Move.Tenant || !strings.HasPrefix(incident.Id, incident.Call+"/")
	})
}

// Adopt stores one of a page. That replaces any copy that this cell has from
// before, since the source still owns the tenant.
func (l *Ledger) Adopt(incident *wire.Incident) (isNew bool) {
	incident.Stray = false
	i, known := l.search(incident.Id)
	if known {
		l.unlist(l.all[i])
		l.all[i] = incident
	} else {
		l.all = slices.Insert(l.all, i, incident)
	}
	l.list(incident)
	return !known
}

// HandOver notes that the destination has them all, strays too.
func (l *Ledger) HandOver(tenant string) {
	for _, incident := range l.all {
		incident.Stray = incident.Stray && TenantOf(incident) != tenant
	}
}

// Relays returns the strays that the shim brought, each with the cell to take it to.
// One is returned while it is open, and while it can count against a new task.
func (l *Ledger) Relays(shim string, windowStartMS func(tenant string) int64) (relays []*wire.Relay) {
	for _, incident := range l.proofs {
		tenant := TenantOf(incident)
		matters := incident.Closed == nil || incident.AtMs > windowStartMS(tenant)
		if !incident.Stray || incident.Shim != shim || !matters || l.homes.Owns(tenant) {
			continue
		}
		reply := &wire.Reply{Call: incident.Call, Body: incident.Truth, Unasked: incident.Kind == PerformedTwice}
		reply.Proven = incident.Kind == PerformedButVoid // A void that is not proven raises none.
		relays = append(relays, &wire.Relay{Cell: l.homes.Owner(tenant), Reply: reply})
	}
	return relays
}
