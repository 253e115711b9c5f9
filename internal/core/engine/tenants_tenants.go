package engine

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

// A tenantSlot is where a load lies. Slots differ between replicas, so they must decide nothing.
type tenantSlot uint32

// A tenantLoad is what a tenant has in flight. Its name is looked up once for each admission, and its tasks keep its slot.
type tenantLoad struct {
	name  string
	tasks int
	// weight is that of those tasks.
	weight int64
	// needed and planned count its calls of those states to each system, and mostly lie in their spaces.
	needed, planned           []int32
	neededSpace, plannedSpace [usualSystems]int32
	route                     instances.Route
	routeSpace                [usualSystems]*instances.Instance
	slot                      tenantSlot
	hash                      index.Hash
	// isNative is true only if the founding placement gives it to this cell.
	isNative bool
}

// A loadTable has a load for each tenant with a task in flight. It keeps some idle ones too, which decides nothing.
type loadTable struct {
	pool     *instances.Pool
	isNative func(tenant string) bool
	// tasks and weight are those of all loads.
	tasks  int
	weight int64

	loads  slab.Slab[tenantSlot, tenantLoad]
	byName index.Table[tenantSlot]
	// all has the slots of those, and busy counts the ones that were left when the idle ones were last dropped.
	all  []tenantSlot
	busy int
}

// maxIdleTenants take about a megabyte.
const maxIdleTenants = 8192

// newTenants is given a test of whether the founding placement gives a tenant to this cell.
func newTenants(pool *instances.Pool, isNative func(tenant string) bool) loadTable {
	return loadTable{pool: pool, isNative: isNative, loads: slab.New[tenantSlot, tenantLoad](), byName: index.New[tenantSlot]()}
}

// hashOf is for prefetchName and appendFetchedLoads.
func (t *loadTable) hashOf(tenant string) index.Hash { return t.byName.Hash("", tenant) }

func (t *loadTable) find(tenant string, hash index.Hash) *tenantLoad {
	for slot := range t.byName.With(hash) {
		if load := t.loads.At(slot); load.name == tenant {
			return load
		}
	}
	return nil
}

// loadOf returns a load that is valid until the next call, and for as long as it has a task.
func (t *loadTable) loadOf(tenant string) *tenantLoad {
	hash := t.hashOf(tenant)
	if load := t.find(tenant, hash); load != nil {
		return load
	}
	if len(t.all) >= 2*t.busy+maxIdleTenants {
		t.dropIdle()
	}
	slot := t.loads.Take()
	load := t.loads.At(slot)
	*load = tenantLoad{name: strings.Clone(tenant), slot: slot, hash: hash}
	load.takeRoute(t.pool)
	load.needed = append(load.neededSpace[:0], make([]int32, len(t.pool.AllSystems()))...)
	load.planned = append(load.plannedSpace[:0], make([]int32, len(t.pool.AllSystems()))...)
	load.isNative = t.isNative(tenant)
	t.byName.Add(hash, slot)
	t.all = append(t.all, slot)
	return load
}

func (t *loadTable) dropIdle() {
	t.all = slices.DeleteFunc(t.all, func(slot tenantSlot) bool {
		load := t.loads.At(slot)
		if load.tasks == 0 {
			t.byName.Remove(load.hash, slot)
			t.loads.Free(slot)
		}
		return load.tasks == 0
	})
	t.busy = len(t.all)
}

// reroute follows a change of the directory.
func (t *loadTable) reroute() {
	for _, slot := range t.all {
		t.loads.At(slot).takeRoute(t.pool)
	}
}

func (t *tenantLoad) takeRoute(d *instances.Pool) {
	t.route = append(t.routeSpace[:0], d.RouteOf(t.name)...)
}

// hasShareLeft reports whether the tenant may have one more of so many tasks in flight.
func (t *loadTable) hasShareLeft(tenant *tenantLoad, limit int) bool {
	return fair.Room(tenant.tasks, t.tasks, limit)
}

// heldBy counts the tenant's tasks in flight.
func (t *loadTable) heldBy(tenant string) int {
	if load := t.find(tenant, t.hashOf(tenant)); load != nil {
		return load.tasks
	}
	return 0
}

// loadAt is for the slot of a task's tenant.
func (t *loadTable) loadAt(slot tenantSlot) *tenantLoad { return t.loads.At(slot) }

// allLoads has idle ones too.
func (t *loadTable) allLoads() iter.Seq[*tenantLoad] {
	return func(yield func(*tenantLoad) bool) {
		for _, slot := range t.all {
			if !yield(t.loads.At(slot)) {
				return
			}
		}
	}
}

// allTasks counts those of all tenants.
func (t *loadTable) allTasks() int { return t.tasks }

// allWeight is what those weigh.
func (t *loadTable) allWeight() int64 { return t.weight }

// count adds a task to the tenant's (+1), or takes one away (-1).
func (t *loadTable) count(tenant *tenantLoad, sign int) {
	tenant.tasks += sign
	t.tasks += sign
}

// gain follows a change in the weight of one of its tasks.
func (t *loadTable) gain(tenant *tenantLoad, bytes int64) {
	tenant.weight += bytes
	t.weight += bytes
}

// prefetchName fetches the way to a load.
func (t *loadTable) prefetchName(burst *prefetch.Burst, hash index.Hash) {
	t.byName.Prefetch(burst, hash)
}

// appendFetchedLoads fetches those with that hash, and adds them to a list.
func (t *loadTable) appendFetchedLoads(burst *prefetch.Burst, loads []*tenantLoad, hash index.Hash) []*tenantLoad {
	for slot := range t.byName.With(hash) {
		loads = append(loads, t.loads.At(slot))
		prefetch.AddWhole(burst, t.loads.At(slot))
	}
	return loads
}
