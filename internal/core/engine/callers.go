package engine

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// formerKey begins the key of a wire.Instance with the tenants that an instance has served, as of the last act that changed them.
const formerKey = "Of"

func servedBy(get func(key string) []byte, in *instance) *wire.Instance {
	ever := &wire.Instance{}
	_ = ever.UnmarshalVT(get(formerKey + in.label)) // The engine wrote it.
	tenants := map[string]bool{}
	for _, tenant := range slices.Concat(ever.Tenants, in.listing.GetTenants()) {
		tenants[tenant] = true
	}
	return &wire.Instance{Tenants: slices.Sorted(maps.Keys(tenants)), Rest: ever.Rest || in.listing.GetRest()}
}

// CallersOf returns every tenant that this cell has ever given an instance. It reports false if those are not listed, or there is no such instance.
func CallersOf(e *Engine, label string) (tenants []string, listed bool) {
	in := e.directory.labelled(label)
	if in == nil {
		return nil, false
	}
	ever := servedBy(e.table.Get, in)
	return ever.Tenants, !ever.Rest
}

// keepFormerTenants comes just before the directory is replaced.
func keepFormerTenants(e *Engine, next *wire.Instances) {
	listings := map[string]*wire.Instance{}
	for _, listing := range next.GetList() {
		listings[listing.Label()] = listing
	}
	for _, in := range e.directory.instances {
		if was, is := in.listing, listings[in.label]; was.GetRest() != is.GetRest() || !slices.Equal(was.GetTenants(), is.GetTenants()) {
			e.table.Set(formerKey+in.label, wire.Marshal(servedBy(e.table.Get, in)))
		}
	}
}

// TasksOf is Tasks for some tenants, which are sorted.
func TasksOf(e *Engine, tenants []string) (tasks [][]byte) {
	if !slices.ContainsFunc(tenants, func(tenant string) bool { return e.InFlightOf(tenant) > 0 }) {
		return nil
	}
	for task := range e.allTasks() {
		if _, wanted := slices.BinarySearch(tenants, task.tenantName()); wanted {
			tasks = append(tasks, task.encoded())
		}
	}
	return tasks
}
