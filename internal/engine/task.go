package engine

import (
	"slices"

	"unidose/internal/wire"
)

// Task is a request in flight. Its exported methods are what a Program may do.
type Task struct {
	wire.Task
	// key finds the task by name, and then its record.
	key     string
	engine  *Engine
	program Program
	tag     string
	mark    mark
	subject claim
	calls   []call
	// replies is the memory for its calls' replies.
	replies []byte
	woken   bool

	// What the latest run waited for, and whether it found the task hopeless.
	waitsForSystem *system
	waitsInLane    *claim
	hopeless       *system
}

// Need says whether the task will call the system. If not, it leaves that lane.
// If so, no call that is beyond recall is made while that system is out of reach.
func (t *Task) Need(system int, needed bool) {
	call := &t.calls[system]
	if call.Stage != wire.Call_PLANNED {
		return
	}
	if !needed {
		call.drop()
		return
	}
	call.change(func() { call.Stage = wire.Call_NEEDED })
	// Those who wait for one system must not fill the cell, or tasks that need
	// none of it would be refused too. But one that is merely busy, as after a
	// stall somewhere else, is within reach and fails nobody.
	if t.engine.away(call.system) && call.system.needed > int(t.engine.state.Settings.MaxInFlight)/3 {
		t.hopeless = call.system
	}
}

// Call makes the task's one call to the system as soon as its turn comes, and
// returns the reply once that is agreed. The program must not keep those bytes.
func (t *Task) Call(system int, request func() []byte) (reply []byte, answered bool) {
	call := &t.calls[system]
	switch call.Stage {
	case wire.Call_ANSWERED:
		return call.Reply, true
	case wire.Call_PLANNED, wire.Call_NEEDED:
		if call.Stranded {
			call.doubtUnsent()
		} else if call.Overtaken && t.canFail() {
			t.hopeless = call.system
		} else if t.mayBind(call) {
			if !call.system.Harmless && t.canFail() {
				t.stake(call)
			}
			call.bind(request())
		}
	}
	return nil, false
}

// Behind reports whether an earlier task with one of the tags still holds this
// task's subject.
func (t *Task) Behind(tags ...string) bool {
	for c := t.subject.ahead; c != nil; c = c.ahead {
		if slices.Contains(tags, c.task.tag) {
			t.waitsInLane, c.awaited = c, true
			return true
		}
	}
	return false
}

// LeaveSubject says that the task has made its last change to the store.
func (t *Task) LeaveSubject() {
	t.HoldsSubject = false
	t.engine.leave(&t.subject)
}

// Store returns the stored state of the task's group.
func (t *Task) Store() Store { return t.engine.Store(t.Group) }

func (t *Task) mayBind(call *call) bool {
	if !t.reachable(call) {
		return false
	}
	if ahead := call.claim.ahead; ahead != nil && !(call.system.Ordered && ahead.call.Stage == wire.Call_BOUND) {
		t.waitsInLane = ahead
		return false
	}
	if call.system.Harmless || !t.canFail() {
		return true
	}
	// After this call the task can only wait, so don't start what can't be finished.
	for i := range t.calls {
		other := &t.calls[i]
		if other != call && other.Stage != wire.Call_NEEDED {
			continue
		}
		if !t.reachable(other) {
			return false
		}
		if !t.engine.mayStake(other.system) {
			t.waitsForSystem = other.system
			other.system.heldBack.Set(t.Position, t)
			return false
		}
	}
	return true
}

// reachable reports whether the call's system takes calls and its lane is
// moving. If not, the task is woken when that changes.
func (t *Task) reachable(call *call) bool {
	if !t.engine.hasRoom(call.system) {
		t.waitsForSystem = call.system
		call.system.waiters.Set(t.Position, t)
		return false
	}
	if lane := call.claim.lane; lane != nil && lane.unsure > 0 {
		t.waitsInLane = &call.claim
		return false
	}
	return true
}

// canFail reports whether the task is certain to have changed nothing outside.
func (t *Task) canFail() bool {
	for i := range t.calls {
		call := &t.calls[i]
		if call.Stranded || !call.system.Harmless && (call.Stage == wire.Call_BOUND || call.Stage == wire.Call_ANSWERED) {
			return false
		}
	}
	return true
}

// resume runs a task that was woken, unless it is too late.
//
// A tick fails every late task that can fail. This one could not then: its cell was
// halted, or its call was out and has since been proven void. Another attempt might
// release a dose a day after its admission, when it would count toward no limit.
func (t *Task) resume() {
	if t.engine.late(t, t.engine.state.NowMs) && t.canFail() && t.Result == "" {
		t.decide(Outcome{Failed, "deadline"})
		return
	}
	t.run()
}

func (t *Task) run() {
	if t.Result != "" {
		return
	}
	if t.Stranded && t.canFail() {
		t.decide(strandedFailure)
		return
	}
	t.waitsForSystem, t.waitsInLane, t.hopeless = nil, nil, nil
	memo := t.Memo
	if t.StaleMemo && t.canFail() {
		t.Memo, t.StaleMemo = 0, false
	}
	outcome := t.program.Run(t)
	if t.Memo != memo { // A client can see it before the task ends.
		t.engine.table.digest.addNumber(uint64(t.Memo))
	}
	if outcome != Waiting {
		t.decide(outcome)
	} else if t.hopeless != nil && t.canFail() {
		t.decide(t.hopeless.unavailable())
	}
}

// decide fixes the task's outcome and lets go of all that it holds.
func (t *Task) decide(outcome Outcome) {
	e := t.engine
	t.Result, t.Reason = outcome.Result, outcome.Reason
	t.LeaveSubject()
	for i := range t.calls {
		call := &t.calls[i]
		call.system.waiters.Delete(t.Position)
		call.system.heldBack.Delete(t.Position)
		if call.unfinished() {
			call.drop()
		}
	}
	if !e.state.Settings.Total {
		e.end(t)
		return
	}
	for first := e.tasks.first(); first != nil && first.Result != ""; first = e.tasks.first() {
		e.end(first)
	}
}
