package incidents

import (
	"errors"
	"maps"
	"math"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// maxOpen counts those that are proof against a system.
	maxOpen = 2048
	// MaxReported bounds those that are kept, open or closed, on a person's evidence.
	MaxReported = 4096
	// maxRaised bounds those that the rules have raised.
	maxRaised = 4096
)

// isOpenProof leaves out the faults of the rules. Each of those holds up only its own task,
// and its tenant's share of the tasks in flight bounds them.
func (l *Ledger) isOpenProof(incident *wire.Incident) bool {
	return incident.Kind != RulesFault && !incident.Raised && l.IsOpen(incident)
}

// IsFull reports whether the cell must stop what raises incidents, since none is ever dropped.
func (l *Ledger) IsFull() bool { return countOf(l.proofs, l.isOpenProof) >= maxOpen }

// Culprits returns, in order, the labels of the instances that have an equal share of the limit or more.
func (l *Ledger) Culprits() (labels []string) {
	open := map[string]int{}
	for _, incident := range l.proofs {
		if _, _, system := callid.Parse(incident.Call); l.isOpenProof(incident) {
			open[wire.Label(system, incident.Instance)]++
		}
	}
	for _, label := range slices.Sorted(maps.Keys(open)) {
		if open[label] >= maxOpen/len(open) {
			labels = append(labels, label)
		}
	}
	return labels
}

// RoomForEvidence keeps a tenant's people within its share of the incidents. An action log
// can be read again later, but a late reply comes only once. So half of the room for open
// ones is kept for replies.
func (l *Ledger) RoomForEvidence(tenant string) error {
	var open, reported fair.Share
	for _, incident := range l.proofs {
		if l.isOpenProof(incident) {
			open.Take(TenantOf(incident))
		}
		if incident.Reporter != "" {
			reported.Take(TenantOf(incident))
		}
	}
	switch {
	case !open.Room(tenant, maxOpen/2):
		return errors.New("too many incidents are open: close some, and then bring this evidence again")
	case !reported.Room(tenant, MaxReported):
		return errors.New("too many incidents have been raised on evidence: bring this again once some have passed retention")
	}
	return nil
}

// MakeRoomForRaised drops one at the bound: the oldest that is closed, or else the oldest of the tenant that has the most.
// Clients' requests cause them, so to refuse one, or to halt, would let any sender stop the cell. Its event stays.
func (l *Ledger) MakeRoomForRaised() {
	if len(l.all)-len(l.proofs) < maxRaised {
		return
	}
	var dropped *wire.Incident
	most := 0
	for _, tenant := range slices.Sorted(maps.Keys(l.raised)) {
		raised := l.raised[tenant]
		owned := slices.ContainsFunc(raised, func(incident *wire.Incident) bool { return !incident.Stray }) && l.homes.Owns(tenant)
		for _, incident := range raised {
			crowd := len(raised)
			if incident.Closed != nil || !incident.Stray && !owned {
				crowd = math.MaxInt
			}
			if crowd > most || crowd == most && (incident.AtMs < dropped.AtMs || incident.AtMs == dropped.AtMs && incident.Id < dropped.Id) {
				dropped, most = incident, crowd
			}
		}
	}
	i, _ := l.search(dropped.Id)
	l.all = slices.Delete(l.all, i, i+1)
	l.unlist(dropped)
}
