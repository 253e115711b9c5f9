package engine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/breaker"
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

func parkedKey(tenant string, place uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("q"+tenant+"/"), place))
}

func (e *Engine) findQueue(tenant string) (int, bool) {
	return slices.BinarySearchFunc(e.state.Parking.Queues, tenant, func(q *wire.ParkedQueue, tenant string) int {
		return strings.Compare(q.Tenant, tenant)
	})
}

// queueOf returns nil if the tenant has none.
func (e *Engine) queueOf(tenant string) *wire.ParkedQueue {
	if i, known := e.findQueue(tenant); known {
		return e.state.Parking.Queues[i]
	}
	return nil
}

// queueOrEmpty changes nothing. An empty queue lies beyond the end of any earlier one, so that
// no place is used twice.
func (e *Engine) queueOrEmpty(tenant string) *wire.ParkedQueue {
	if queue := e.queueOf(tenant); queue != nil {
		return queue
	}
	end := e.state.Parking.Pushed
	return &wire.ParkedQueue{Tenant: tenant, Head: end, Live: end, Tail: end}
}

// openQueue returns the tenant's queue, and starts one if it has none.
func (e *Engine) openQueue(tenant string) *wire.ParkedQueue {
	p := e.state.Parking
	i, known := e.findQueue(tenant)
	if !known {
		p.Queues = slices.Insert(p.Queues, i, e.queueOrEmpty(tenant))
	}
	return p.Queues[i]
}

func (t liveTask) park() {
	e := t.engine
	e.assert(!t.HoldsClaims && !t.canFail(), "a task is parked only if it holds nothing and can't fail")
	t.stopWaiting()
	for i := range t.callCount() {
		t.call(i).count(-1)
	}
	t.ownRare().Parked, t.Resumed = true, 0
	e.ended = append(e.ended, Ended{t.number, e.push(e.openQueue(t.tenantName()), t.saved(), new(t.filingPlan()))})
	e.remove(t)
}

// push returns the task encoded.
func (e *Engine) push(queue *wire.ParkedQueue, task *wire.Task, plan *Plan) []byte {
	for name, call := range CallsOf(task) {
		if system := SystemOf(name); call.Stage == wire.Call_NEEDED && !slices.Contains(queue.Systems, system) {
			queue.Systems = append(queue.Systems, system)
		}
	}
	encoded, key := wire.Marshal(task), parkedKey(queue.Tenant, queue.Tail)
	e.table.set(key, encoded)
	indexParked(e.table.set, queue, queue.Tail, task, plan, true)
	if queue.Live == queue.Tail {
		queue.CallNames, queue.OldestVersion = task.CallNames, task.Version
	}
	queue.Tail, queue.CallNames, queue.OldestVersion = queue.Tail+1, max(queue.CallNames, task.CallNames), min(queue.OldestVersion, task.Version)
	e.state.Parking.Pushed++
	return encoded
}

// reviewParked is for each tick.
func (e *Engine) reviewParked() {
	p := e.state.Parking
	p.Queues = slices.DeleteFunc(p.Queues, func(queue *wire.ParkedQueue) bool {
		if queue.Arriving != 0 && queue.Arriving != e.tenancy(queue.Tenant).GetMove().GetVersion() {
			giveUp(queue) // That move was undone.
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
		s := e.system(name)
		return s != nil && !e.takesResumed(e.directory.routeOf(queue.Tenant)[s.index])
	}
	if e.needsDistrusted(queue.Tenant) {
		return false
	}
	// Half of the cell, and of each tenant's share, is kept for new tasks.
	return owed(queue) > 0 && !slices.ContainsFunc(queue.Systems, unready) && e.stage(queue.Tenant) != wire.Move_FROZEN &&
		e.hasShareLeft(e.loadOf(queue.Tenant), (e.Places()+1)/2) && e.stuck.Room(queue.Tenant, maxStuck)
}

// step takes the first task out of a queue.
func (e *Engine) step(queue *wire.ParkedQueue) {
	place := queue.Head
	key, live, beforeFence := parkedKey(queue.Tenant, place), place == queue.Live, place < queue.BeforeFence
	saved, program := e.decodeRecord(e.table.get(key))
	queue.Head++
	queue.Live = max(queue.Live, queue.Head)
	e.table.set(key, nil)
	if queue.Head%stubsPerBlock == 0 {
		e.table.set(stubsKey(queue.Tenant, place), nil)
	}
	if program == nil || !e.table.isParkedAt(saved, place) {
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
	e.freeParkedID(saved.Tenant, saved.Id)
	e.state.Parking.Resumed++
	saved.Parked, saved.Resumed = false, firstResumed+e.state.Parking.Resumed
	if err := e.restoreTask(saved); err != nil {
		e.table.fail(fmt.Errorf("resuming a parked task: %w", err))
		return liveTask{}
	}
	task := e.named(name)
	task.joinLanes()
	for i := range task.callCount() {
		task.call(i).takeProof()
	}
	return task
}

func (e *Engine) isParked(tenant, id string) (parked bool) {
	if e.queueOf(tenant) != nil {
		_, parked = e.table.parkedPlace(tenant, id)
	}
	return parked
}

// freeParkedID is for an id that goes to another task, or to a later state of its own. What is in the queue is then passed over.
func (e *Engine) freeParkedID(tenant, id string) {
	if e.isParked(tenant, id) {
		e.table.set(parkedIDKey(tenant, id), nil)
	}
}

// trimQueue clears the front of a queue of the tasks that a replay has taken out of it.
func (e *Engine) trimQueue(queue *wire.ParkedQueue) {
	for queue.Head < queue.Tail {
		saved, program := e.decodeRecord(e.table.get(parkedKey(queue.Tenant, queue.Head)))
		if program == nil || queue.Head == queue.Live && e.table.isParkedAt(saved, queue.Head) {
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
	queue := e.queueOf(tenant)
	return uint64(owed(queue))+p.Total >= uint64(settings.MaxDeferred) || queue == nil && len(p.Queues) >= int(settings.MaxInFlight)
}

// Parked counts the tasks that wait on the disk for this cell to resume them.
func (e *Engine) Parked() (tasks int) {
	for _, queue := range e.state.Parking.Queues {
		tasks += owed(queue)
	}
	return tasks
}

func owed(queue *wire.ParkedQueue) int {
	if queue.GetArriving() != 0 {
		return 0
	}
	return int(queue.GetTail() - queue.GetLive())
}
