// Package parking keeps each tenant's queue of parked tasks.
package parking

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

func (qs *Queues) findQueue(tenant string) (int, bool) {
	return slices.BinarySearchFunc(qs.state.Queues, tenant, func(q *wire.ParkedQueue, tenant string) int {
		return strings.Compare(q.Tenant, tenant)
	})
}

// queueOf returns nil if the tenant has none.
func (qs *Queues) Of(tenant string) *wire.ParkedQueue {
	if i, known := qs.findQueue(tenant); known {
		return qs.state.Queues[i]
	}
	return nil
}

// queueOrEmpty changes nothing. An empty queue lies beyond the end of any earlier one, so that
// no place is used twice.
func (qs *Queues) OrEmpty(tenant string) *wire.ParkedQueue {
	if queue := qs.Of(tenant); queue != nil {
		return queue
	}
	end := qs.state.Pushed
	return &wire.ParkedQueue{Tenant: tenant, Head: end, Live: end, Tail: end}
}

// openQueue returns the tenant's queue, and starts one if it has none.
func (qs *Queues) Open(tenant string) *wire.ParkedQueue {
	p := qs.state
	i, known := qs.findQueue(tenant)
	if !known {
		p.Queues = slices.Insert(p.Queues, i, qs.OrEmpty(tenant))
	}
	return p.Queues[i]
}

// push returns the task encoded.
func (qs *Queues) Push(queue *wire.ParkedQueue, task *wire.Task, plan *planning.Plan) []byte {
	reviewOwed(queue)
	for name, call := range ondisk.CallsOf(task) {
		if call.Stage == wire.Call_NEEDED {
			noteOwed(queue, callid.System(name), callid.IsFact(task.Id))
		}
	}
	encoded, key := wire.Marshal(task), ondisk.ParkedKey(queue.Tenant, queue.Tail)
	qs.table.Set(key, encoded)
	ondisk.IndexParked(qs.table.Set, queue, queue.Tail, task, plan, true)
	if queue.Live == queue.Tail {
		queue.CallNames, queue.OldestVersion = task.CallNames, task.Version
	}
	queue.Tail, queue.CallNames, queue.OldestVersion = queue.Tail+1, max(queue.CallNames, task.CallNames), min(queue.OldestVersion, task.Version)
	qs.state.Pushed++
	return encoded
}

func (qs *Queues) IsParked(tenant, id string) (parked bool) {
	if qs.Of(tenant) != nil {
		_, parked = ondisk.ParkedPlace(qs.table, tenant, id)
	}
	return parked
}

// freeParkedID is for an id that goes to another task, or to a later state of its own. What is in the queue is then passed over.
func (qs *Queues) FreeParkedID(tenant, id string) {
	if qs.IsParked(tenant, id) {
		qs.table.Set(ondisk.ParkedIDKey(tenant, id), nil)
	}
}

func Owed(queue *wire.ParkedQueue) int {
	if queue.GetArriving() != 0 {
		return 0
	}
	return int(queue.GetTail() - queue.GetLive())
}

// Queues has each tenant's parked tasks.
type Queues struct {
	state *wire.Parking
	table *table.Table
}

func New(state *wire.Parking, t *table.Table) Queues { return Queues{state, t} }

// inheritParked follows the receipt of a hand-over.
func (qs *Queues) Inherit(home *wire.Home) {
	if queue := qs.Of(home.Tenant); queue.GetArriving() == home.Version {
		queue.Arriving = 0
	}
}

// leaveParked follows a tenant's departure.
func (qs *Queues) Leave(tenant string) {
	if queue := qs.Of(tenant); Owed(queue) > 0 {
		GiveUp(queue)
	}
}

func GiveUp(queue *wire.ParkedQueue) { queue.Arriving, queue.Live = 0, queue.Tail }

// places are those of a queue, from head up to tail. The cell owes those from live on, unless
// they are still arriving.
type Places struct {
	Head, Live, Tail uint64
	Arriving         bool
	// stubs is its open block of those.
	Stubs []byte
}

func (qs *Queues) Places() map[string]Places {
	all := make(map[string]Places, len(qs.state.Queues))
	for _, queue := range qs.state.Queues {
		all[queue.Tenant] = Places{queue.Head, queue.Live, queue.Tail, queue.Arriving != 0, queue.Stubs}
	}
	return all
}

// All returns the queues in the order of their tenants.
func (qs *Queues) All() []*wire.ParkedQueue { return qs.state.Queues }

// OwesTooMuch shares the room for parked tasks as a fair.Share would. The number of queues
// is bounded too, because every Save lists them.
func (qs *Queues) OwesTooMuch(tenant string, settings *wire.Settings) bool {
	p := qs.state
	if p.Total == 0 {
		return false
	}
	queue := qs.Of(tenant)
	return uint64(Owed(queue))+p.Total >= uint64(settings.MaxDeferred) || queue == nil && len(p.Queues) >= int(settings.MaxInFlight)
}

// Date precedes a hand-over, when the cell knows that its live tasks are still owed.
// One that has been restored since their tenant left does not.
func (qs *Queues) Date(tenant string, nowMS int64) {
	if queue := qs.Of(tenant); queue != nil && queue.Head == queue.Live {
		queue.LeftMs = nowMS
	}
}

// Owed counts the tasks that wait for this cell to resume them.
func (qs *Queues) Owed() (tasks int) {
	for _, queue := range qs.state.Queues {
		tasks += Owed(queue)
	}
	return tasks
}

// OldestVersion returns that of the rules of any such task, unless the given one is older.
func (qs *Queues) OldestVersion(oldest uint32) uint32 {
	for _, queue := range qs.state.Queues {
		if queue.Live < queue.Tail {
			oldest = min(oldest, queue.OldestVersion)
		}
	}
	return oldest
}
