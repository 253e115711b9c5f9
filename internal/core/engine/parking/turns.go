package parking

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// A step takes one task out of a queue. These keep the steps from delaying other work.
	stepsPerTick  = 200
	stepsPerEntry = 16
	// Every admissionsPerStep earn one more, since a busy cell has parked that many more.
	admissionsPerStep = breaker.DrainShare
)

// Review is for each tick. It is given the version of each tenant's move, or zero.
func (qs *Queues) Review(moveOf func(tenant string) uint64) {
	p := qs.state
	p.Queues = slices.DeleteFunc(p.Queues, func(queue *wire.ParkedQueue) bool {
		if queue.Arriving != 0 && queue.Arriving != moveOf(queue.Tenant) {
			GiveUp(queue) // That move was undone.
		}
		return queue.Head == queue.Tail && queue.Arriving == 0
	})
	p.Total, p.StepsLeft = uint64(qs.Owed()), stepsPerTick
}

// TakeTurns ends an entry that brought the last admission from one number to another. It takes the tenants in turn
// while goesOn says so, and step reports whether it has taken a task out of that one's queue.
func (qs *Queues) TakeTurns(admittedBefore, admitted uint64, goesOn func() bool, step func(*wire.ParkedQueue) bool) {
	p, served := qs.state, -1
	if len(p.Queues) == 0 {
		return
	}
	earned := max(admitted, admittedBefore)/admissionsPerStep - admittedBefore/admissionsPerStep
	p.StepsLeft += uint32(earned)
	for turns := uint64(0); turns < stepsPerEntry+earned && p.StepsLeft > 0 && goesOn(); turns++ {
		p.Next = (p.Next + 1) % uint32(len(p.Queues))
		if step(p.Queues[p.Next]) {
			p.StepsLeft, served = p.StepsLeft-1, int(p.Next)
		}
	}
	if served >= 0 {
		// On probation there is room for one task at a time, and the same tenant must not always get it.
		p.Next = uint32(served)
	}
}

// Pop takes the first task out of a queue, and returns it encoded.
func (qs *Queues) Pop(queue *wire.ParkedQueue) []byte {
	place := queue.Head
	key := ondisk.ParkedKey(queue.Tenant, place)
	encoded := qs.table.Get(key)
	queue.Head++
	queue.Live = max(queue.Live, queue.Head)
	reviewOwed(queue)
	qs.table.Set(key, nil)
	if queue.Head%ondisk.StubsPerBlock == 0 {
		qs.table.Set(ondisk.StubsKey(queue.Tenant, place), nil)
	}
	return encoded
}

// Resume frees the id of a task that goes back in flight. It returns how many have, with that one.
func (qs *Queues) Resume(tenant, id string) uint64 {
	qs.FreeParkedID(tenant, id)
	qs.state.Resumed++
	return qs.state.Resumed
}
