package engine

import (
	"fmt"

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

const firstResumed = 1 << 55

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

// resumeParked ends each entry.
func (e *Engine) resumeParked() {
	e.queues.TakeTurns(e.admittedBefore, e.state.LastAdmission, e.runs, func(queue *wire.ParkedQueue) bool {
		if queue.Head >= queue.Live && !e.mayResume(queue) {
			return false
		}
		e.step(queue)
		e.runWoken()
		return true
	})
}

func (e *Engine) mayResume(queue *wire.ParkedQueue) bool {
	if e.pool.NeedsDistrusted(queue.Tenant) {
		return false
	}
	// Half of the cell, and of each tenant's share, is kept for new tasks.
	return parking.Owed(queue) > 0 && e.pool.TakesNextOf(queue) && e.homes.Stage(queue.Tenant) != wire.Move_FROZEN &&
		e.tenants.HasShareLeft(e.tenants.Of(queue.Tenant), (e.Places()+1)/2) && e.stuck.Room(queue.Tenant, maxStuck)
}

// step takes the first task out of a queue.
func (e *Engine) step(queue *wire.ParkedQueue) {
	place := queue.Head
	live, beforeFence := place == queue.Live, place < queue.BeforeFence
	saved, program := e.decodeRecord(e.queues.Pop(queue))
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
	saved.Parked, saved.Resumed = false, firstResumed+e.queues.Resume(saved.Tenant, saved.Id)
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

// Parked counts the tasks that wait on the disk for this cell to resume them.
func (e *Engine) Parked() int { return e.queues.Owed() }
