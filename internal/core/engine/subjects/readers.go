package subjects

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Readers finds the tasks that go by a link to an id, even once that link has been undone.
// It follows from the tasks in flight, so it is not saved.
type Readers struct {
	byID map[tenantsID]map[uint64]struct{}
}

type tenantsID struct{ tenant, id string }

// Add notes that the task with that number goes by that standing.
func (r *Readers) Add(tenant string, standing *wire.Subject, task uint64) {
	for _, id := range allLinked(standing) {
		if r.byID == nil {
			r.byID = map[tenantsID]map[uint64]struct{}{}
		}
		key := tenantsID{tenant, id}
		if r.byID[key] == nil {
			r.byID[key] = map[uint64]struct{}{}
		}
		r.byID[key][task] = struct{}{}
	}
}

// Remove undoes Add, if that was called.
func (r *Readers) Remove(tenant string, standing *wire.Subject, task uint64) {
	for _, id := range allLinked(standing) {
		key := tenantsID{tenant, id}
		if delete(r.byID[key], task); len(r.byID[key]) == 0 {
			delete(r.byID, key)
		}
	}
}

// Of returns the numbers of an id's tasks, in order.
func (r *Readers) Of(tenant, id string) []uint64 {
	return slices.Sorted(maps.Keys(r.byID[tenantsID{tenant, id}]))
}
