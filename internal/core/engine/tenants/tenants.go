// Package tenants counts what each tenant has in flight, and keeps its route at hand.
package tenants

import (
	"iter"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/index"
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/slab"
	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/prefetch"
)

// usualSystems is how many a load has room for in itself.
const usualSystems = 4

// A Slot is where a load lies. Slots differ between replicas, so they must decide nothing.
type Slot uint32

// A Load is what a tenant has in flight. Its name is looked up once for each admission, and its tasks keep its slot.
type Load struct {
	Name  string
	Tasks int
	// Weight is that of those tasks.
	Weight int64
	// Needed and planned count its calls of those states to each system, and mostly lie in their spaces.
	Needed, Planned           []int32
	neededSpace, plannedSpace [usualSystems]int32
	Route                     instances.Route
	routeSpace                [usualSystems]*instances.Instance
	Slot                      Slot
	hash                      index.Hash
	// IsNative is true only if the founding placement gives it to this cell.
	IsNative bool
}

// A Table has a load for each tenant with a task in flight. It keeps some idle ones too, which decides nothing.
type Table struct {
	pool     *instances.Pool
	isNative func(tenant string) bool
	// Tasks and weight are those of all loads.
	tasks  int
	weight int64

	loads  slab.Slab[Slot, Load]
	byName index.Table[Slot]
	// all has the slots of those, and busy counts the ones that were left when the idle ones were last dropped.
	all  []Slot
	busy int
}

// maxIdleTenants take about a megabyte.
const maxIdleTenants = 8192

// New is given a test of whether the founding placement gives a tenant to this cell.
func New(pool *instances.Pool, isNative func(tenant string) bool) Table {
	return Table{pool: pool, isNative: isNative, loads: slab.New[Slot, Load](), byName: index.New[Slot]()}
}

// HashOf is for prefetchName and appendFetchedLoads.
func (t *Table) HashOf(tenant string) index.Hash { return t.byName.Hash("", tenant) }

func (t *Table) find(tenant string, hash index.Hash) *Load {
	for slot := range t.byName.With(hash) {
		if load := t.loads.At(slot); load.Name == tenant {
			return load
		}
	}
	return nil
}

// Of returns a load that is valid until the next call, and for as long as it has a task.
func (t *Table) Of(tenant string) *Load {
	hash := t.HashOf(tenant)
	if load := t.find(tenant, hash); load != nil {
		return load
	}
	if len(t.all) >= 2*t.busy+maxIdleTenants {
		t.dropIdle()
	}
	slot := t.loads.Take()
	load := t.loads.At(slot)
	*load = Load{Name: strings.Clone(tenant), Slot: slot, hash: hash}
	load.takeRoute(t.pool)
	load.Needed = append(load.neededSpace[:0], make([]int32, len(t.pool.AllSystems()))...)
	load.Planned = append(load.plannedSpace[:0], make([]int32, len(t.pool.AllSystems()))...)
	load.IsNative = t.isNative(tenant)
	t.byName.Add(hash, slot)
	t.all = append(t.all, slot)
	return load
}

func (t *Table) dropIdle() {
	t.all = slices.DeleteFunc(t.all, func(slot Slot) bool {
		load := t.loads.At(slot)
		if load.Tasks == 0 {
			t.byName.Remove(load.hash, slot)
			t.loads.Free(slot)
		}
		return load.Tasks == 0
	})
	t.busy = len(t.all)
}

// Reroute follows a change of the directory.
func (t *Table) Reroute() {
	for _, slot := range t.all {
		t.loads.At(slot).takeRoute(t.pool)
	}
}

func (t *Load) takeRoute(d *instances.Pool) {
	t.Route = append(t.routeSpace[:0], d.RouteOf(t.Name)...)
}

// HasShareLeft reports whether the tenant may have one more of so many tasks in flight.
func (t *Table) HasShareLeft(tenant *Load, limit int) bool {
	return fair.Room(tenant.Tasks, t.tasks, limit)
}

// HeldBy counts the tenant's tasks in flight.
func (t *Table) HeldBy(tenant string) int {
	if load := t.find(tenant, t.HashOf(tenant)); load != nil {
		return load.Tasks
	}
	return 0
}

// At is for the slot of a task's tenant.
func (t *Table) At(slot Slot) *Load { return t.loads.At(slot) }

// All has idle ones too.
func (t *Table) All() iter.Seq[*Load] {
	return func(yield func(*Load) bool) {
		for _, slot := range t.all {
			if !yield(t.loads.At(slot)) {
				return
			}
		}
	}
}

// Tasks counts those of all tenants.
func (t *Table) Tasks() int { return t.tasks }

// Weight is what those weigh.
func (t *Table) Weight() int64 { return t.weight }

// Count adds a task to the tenant's (+1), or takes one away (-1).
func (t *Table) Count(tenant *Load, sign int) {
	tenant.Tasks += sign
	t.tasks += sign
}

// Gain follows a change in the weight of one of its tasks.
func (t *Table) Gain(tenant *Load, bytes int64) {
	tenant.Weight += bytes
	t.weight += bytes
}

// PrefetchName fetches the way to a load.
func (t *Table) PrefetchName(burst *prefetch.Burst, hash index.Hash) {
	t.byName.Prefetch(burst, hash)
}

// AppendFetched fetches those with that hash, and adds them to a list.
func (t *Table) AppendFetched(burst *prefetch.Burst, loads []*Load, hash index.Hash) []*Load {
	for slot := range t.byName.With(hash) {
		loads = append(loads, t.loads.At(slot))
		prefetch.AddWhole(burst, t.loads.At(slot))
	}
	return loads
}
