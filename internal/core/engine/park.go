package engine

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/wire"
)

// A parked task has left memory for a queue in the table, one for each tenant. A key with
// its id points there, so a resend, a read or a late reply finds it as it would a record. It has
// no deadline, since it can't fail, and never expires.
//
// It is resumed as a saved task is restored, but under a new number, above every admission.
// So it gives way to new tasks, and can't collide with one if it came from another cell.

const (
	firstResumed = 1 << 55
	// A step takes one task out of a queue. These keep the steps from delaying other work.
	stepsPerTick  = 200
	stepsPerEntry = 16
	// Every admissionsPerStep earn one more, since a busy cell has parked that many more.
	admissionsPerStep = breaker.DrainShare
)

func (t liveTask) park() {
	e := t.engine
	e.assert(!t.HoldsClaims && !t.canFail(), "a task is parked only if it holds nothing and can't fail")
	t.stopWaiting()
	for i := range t.callCount() {
		t.call(i).count(-1)
	}
	t.ownRare().Parked, t.Resumed = true, 0
	e.ended = append(e.ended, Ended{t.number, e.queues.Push(e.queues.Open(t.tenantName()), t.saved(), new(t.filingPlan()))})
	e.remove(t)
}

// reviewParked is for each tick.
func (e *Engine) reviewParked() {
	p := e.state.Parking
	p.Queues = slices.DeleteFunc(p.Queues, func(queue *wire.ParkedQueue) bool {
		if queue.Arriving != 0 && queue.Arriving != e.homes.Tenancy(queue.Tenant).GetMove().GetVersion() {
			parking.GiveUp(queue) // That move was undone.
		}
		return queue.Head == queue.Tail && queue.Arriving == 0
	})
	p.Total, p.StepsLeft = uint64(e.Parked()), stepsPerTick
}

// resumeParked ends each entry. It takes the tenants in turn.
func (e *Engine) resumeParked() {
	p, served := e.state.Parking, -1
	if len(p.Queues) == 0 {
		return
	}
	earned := max(e.state.LastAdmission, e.admittedBefore)/admissionsPerStep - e.admittedBefore/admissionsPerStep
	p.StepsLeft += uint32(earned)
	for turns := uint64(0); turns < stepsPerEntry+earned && p.StepsLeft > 0 && e.runs(); turns++ {
		p.Next = (p.Next + 1) % uint32(len(p.Queues))
		if queue := p.Queues[p.Next]; queue.Head < queue.Live || e.mayResume(queue) {
			p.StepsLeft, served = p.StepsLeft-1, int(p.Next)
			e.step(queue)
			e.runWoken()
		}
	}
	if served >= 0 {
		// On probation there is room for one task at a time, and the same tenant must not always get it.
		p.Next = uint32(served)
	}
}

func (e *Engine) mayResume(queue *wire.ParkedQueue) bool {
	unready := func(name string) bool {
		s := e.pool.System(name)
		return s != nil && !e.pool.TakesResumed(e.pool.RouteOf(queue.Tenant)[s.Index])
	}
	if e.pool.NeedsDistrusted(queue.Tenant) {
		return false
	}
	// Half of the cell, and of each tenant's share, is kept for new tasks.
	return parking.Owed(queue) > 0 && !slices.ContainsFunc(queue.Systems, unready) && e.homes.Stage(queue.Tenant) != wire.Move_FROZEN &&
		e.tenants.HasShareLeft(e.tenants.Of(queue.Tenant), (e.Places()+1)/2) && e.stuck.Room(queue.Tenant, maxStuck)
}

// step takes the first task out of a queue.
func (e *Engine) step(queue *wire.ParkedQueue) {
	place := queue.Head
	key, live, beforeFence := ondisk.ParkedKey(queue.Tenant, place), place == queue.Live, place < queue.BeforeFence
	saved, program := e.decodeRecord(e.table.Get(key))
	queue.Head++
	queue.Live = max(queue.Live, queue.Head)
	e.table.Set(key, nil)
	if queue.Head%ondisk.StubsPerBlock == 0 {
		e.table.Set(ondisk.StubsKey(queue.Tenant, place), nil)
	}
	if program == nil || !ondisk.IsParkedAt(e.table, saved, place) {
		return // A move or a replay has brought a later state of it.
	}
	if !live {
		saved.LeftMs = max(saved.LeftMs, queue.LeftMs)
		e.leaveBehind(saved, program)
		return
	}
	if task := e.unpark(saved); task.exists() && beforeFence {
		task.skipAttempts()
	}
}

// unpark puts a parked task back in flight. It returns nil, and sets Err, if it can't.
func (e *Engine) unpark(saved *wire.Task) liveTask {
	name := taskKey{saved.Tenant, saved.Id}
	e.queues.FreeParkedID(saved.Tenant, saved.Id)
	e.state.Parking.Resumed++
	saved.Parked, saved.Resumed = false, firstResumed+e.state.Parking.Resumed
	if err := e.restoreTask(saved); err != nil {
		e.table.Fail(fmt.Errorf("resuming a parked task: %w", err))
		return liveTask{}
	}
	task := e.named(name)
	task.joinLanes()
	for i := range task.callCount() {
		task.call(i).takeProof()
	}
	return task
}

// trimQueue clears the front of a queue of the tasks that a replay has taken out of it.
func (e *Engine) trimQueue(queue *wire.ParkedQueue) {
	for queue.Head < queue.Tail {
		saved, program := e.decodeRecord(e.table.Get(ondisk.ParkedKey(queue.Tenant, queue.Head)))
		if program == nil || queue.Head == queue.Live && ondisk.IsParkedAt(e.table, saved, queue.Head) {
			return
		}
		e.step(queue)
	}
}

// owesTooMuch shares the room for parked tasks as a fair.Share would. The number of queues
// is bounded too, because every Save lists them.
func (e *Engine) owesTooMuch(tenant string) bool {
	p, settings := e.state.Parking, e.state.Settings
	if p.Total == 0 {
		return false
	}
	queue := e.queues.Of(tenant)
	return uint64(parking.Owed(queue))+p.Total >= uint64(settings.MaxDeferred) || queue == nil && len(p.Queues) >= int(settings.MaxInFlight)
}

// Parked counts the tasks that wait on the disk for this cell to resume them.
func (e *Engine) Parked() (tasks int) {
	for _, queue := range e.queues.All() {
		tasks += parking.Owed(queue)
	}
	return tasks
}
