package incidents

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
)

// views spare each task a walk of all incidents, of which clients can cause thousands. None is saved, and each list is sorted by id.
type views struct {
	proofs []*wire.Incident
	byTask map[taskKey][]*wire.Incident
	// raised has the others, by tenant.
	raised map[string][]*wire.Incident
}

type taskKey struct{ tenant, id string }

func viewsOf(all []*wire.Incident) views {
	v := views{byTask: map[taskKey][]*wire.Incident{}, raised: map[string][]*wire.Incident{}}
	for _, incident := range all {
		v.list(incident)
	}
	return v
}

// Proofs returns all but those that the rules have raised.
func (v *views) Proofs() []*wire.Incident { return v.proofs }

// OfTask returns those of every task that has had that id.
func (v *views) OfTask(tenant, id string) []*wire.Incident { return v.byTask[taskKey{tenant, id}] }

func (v *views) list(incident *wire.Incident) {
	v.edit(incident, func(list []*wire.Incident, i int) []*wire.Incident { return slices.Insert(list, i, incident) })
}

func (v *views) unlist(incident *wire.Incident) {
	v.edit(incident, func(list []*wire.Incident, i int) []*wire.Incident { return slices.Delete(list, i, i+1) })
}

func (v *views) edit(incident *wire.Incident, at func([]*wire.Incident, int) []*wire.Incident) {
	edited := func(list []*wire.Incident) []*wire.Incident {
		i, _ := slices.BinarySearchFunc(list, incident.Id, func(other *wire.Incident, id string) int { return strings.Compare(other.Id, id) })
		return at(list, i)
	}
	tenant, id, _ := callid.Parse(incident.Call)
	store(v.byTask, taskKey{tenant, id}, edited)
	if incident.Raised {
		store(v.raised, tenant, edited)
	} else {
		v.proofs = edited(v.proofs)
	}
}

func store[K comparable](lists map[K][]*wire.Incident, key K, edited func([]*wire.Incident) []*wire.Incident) {
	if lists[key] = edited(lists[key]); len(lists[key]) == 0 {
		delete(lists, key)
	}
}
