package waiting

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Nothing here changes a set that it is given. A nil set is empty.

// Only returns the set of those tenants.
func Only(names ...string) *wire.TenantSet { return setOf(names, false) }

func setOf(names []string, allBut bool) *wire.TenantSet {
	return &wire.TenantSet{Names: slices.Compact(slices.Sorted(slices.Values(names))), AllBut: allBut}
}

// Has reports whether the tenant is in the set.
func Has(set *wire.TenantSet, tenant string) bool {
	_, named := slices.BinarySearch(set.GetNames(), tenant)
	return named != set.GetAllBut()
}

// IsEmpty reports whether no tenant is.
func IsEmpty(set *wire.TenantSet) bool { return !set.GetAllBut() && len(set.GetNames()) == 0 }

// Not returns the set of all other tenants.
func Not(set *wire.TenantSet) *wire.TenantSet {
	return &wire.TenantSet{Names: set.GetNames(), AllBut: !set.GetAllBut()}
}

// Both returns the tenants that are in both sets.
func Both(a, b *wire.TenantSet) *wire.TenantSet {
	if a.GetAllBut() && b.GetAllBut() {
		return setOf(slices.Concat(a.Names, b.Names), true)
	}
	if a.GetAllBut() {
		a, b = b, a
	}
	return &wire.TenantSet{Names: slices.DeleteFunc(slices.Clone(a.GetNames()), func(name string) bool { return !Has(b, name) })}
}

// Either returns the tenants that are in one of the sets at least.
func Either(a, b *wire.TenantSet) *wire.TenantSet { return Not(Both(Not(a), Not(b))) }

// Callers has the tenants that may have called each instance, by its label.
type Callers map[string]*wire.TenantSet

// Add notes that those may have called the instance too.
func (c Callers) Add(label string, tenants *wire.TenantSet) { c[label] = Either(c[label], tenants) }

// AddAll takes what List has returned.
func (c Callers) AddAll(list []*wire.Callers) {
	for _, callers := range list {
		c.Add(callers.Label, callers.Tenants)
	}
}

// AddDirectory notes whom each instance of one cell's directory serves.
func (c Callers) AddDirectory(instances []*wire.Instance) {
	listed := map[string][]string{}
	for _, in := range instances {
		listed[in.System] = append(listed[in.System], in.Tenants...)
	}
	for _, in := range instances {
		if c.Add(in.Label(), Only(in.Tenants...)); in.Rest {
			c.Add(in.Label(), setOf(listed[in.System], true))
		}
	}
}

// Of returns all that may have called one of those instances.
func (c Callers) Of(labels []string) (tenants *wire.TenantSet) {
	for _, label := range labels {
		tenants = Either(tenants, c[label])
	}
	return tenants
}

// List returns the callers that are among those tenants, and leaves out each instance that has none.
func (c Callers) List(among *wire.TenantSet) (list []*wire.Callers) {
	for _, label := range slices.Sorted(maps.Keys(c)) {
		if tenants := Both(c[label], among); !IsEmpty(tenants) {
			list = append(list, &wire.Callers{Label: label, Tenants: tenants})
		}
	}
	return list
}
