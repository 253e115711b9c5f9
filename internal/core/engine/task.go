package engine

import (
	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
)

// Task is a request in flight. Its exported methods are the steps that a Program may take.
type Task struct {
	wire.Task
	// key finds the task by name, and then its record.
	key   string
	named link[Task]
	// number is its admission number, unless it has been parked. Tasks in flight are sorted by it.
	number  uint64
	slot    uint32
	engine  *Engine
	program Program
	plan    *Plan
	mark    mark
	// claims has one for each in the plan, and calls one for each in the rules.
	claims []claim
	calls  []call
	// replies is the memory for its calls' replies.
	replies []byte
	woken   bool
	// mayDiffer says that a pass may go otherwise than those which made the task's calls:
	// the task was restored, perhaps by another build, or has read its state afresh.
	mayDiffer bool

	// ending is the outcome of rules that have committed and run to their end, and
	// endingCalls has a bit for each call that they made.
	ending      Outcome
	endingCalls uint64

	// What the latest pass waited for, and whether it found the task hopeless.
	waitsForSystem *instance
	waitsInLane    *claim
	hopeless       *instance

	// These are the memory for the lists above, so that most tasks lie in one piece.
	claimSpace [1]claim
	readSpace  [2][]byte
	markSpace  [2]uint32
	noteSpace  [32]byte
	wireSpace  [usualCalls]*wire.Call
	replySpace [320]byte
	callSpace  [usualCalls]call
}

// usualCalls is the most calls that rules can declare before their tasks need more memory.
const usualCalls = 4

// Expect says whether the task will make the call. If not, it leaves that lane. If so,
// no call that is beyond recall is made while that system is out of reach, unless
// this one can be deferred.
func (t *Task) Expect(index int, needed bool) {
	if !t.beginStep() {
		return
	}
	switch call := &t.calls[index]; {
	case !needed && t.mayLeaveOut(index):
		call.drop()
	case needed && call.Stage == wire.Call_PLANNED:
		call.change(func() { call.Stage = wire.Call_NEEDED })
	}
	t.endStep()
}

// mayLeaveOut reports whether a call is at most expected, and has never been made. A lifted
// fence skips attempts, so their count says nothing.
func (t *Task) mayLeaveOut(index int) bool {
	call := &t.calls[index]
	return call.Stage == wire.Call_PLANNED || call.Stage == wire.Call_NEEDED && !t.hasMade(index) && call.Epoch == 0
}

// MayDiffer is false only if these same rules have run the task since its admission.
func (t *Task) MayDiffer() bool { return t.mayDiffer }

// Make makes a call, and does not wait for it. It reports whether the program must now
// Send its request: because the call's turn has come, or to show that it is unchanged.
func (t *Task) Make(index int) (due bool) {
	if !t.beginStep() {
		return false
	}
	call := &t.calls[index]
	if t.Position == 0 && !call.commutes() {
		t.takePosition()
	}
	switch {
	case !t.mayMake(index):
	case call.made():
		due = t.mayDiffer && call.RequestMark != 0
	case t.Cancellation != nil && !t.hasActed(): // It makes no further call, unless one proves to have been performed.
	case t.giveUpIfOvertaken():
	default:
		if due = t.mayBind(call); !due && t.engine.pass.heldAt == 0 {
			t.engine.pass.heldAt = t.engine.table.digest
		}
	}
	t.endStep()
	return due
}

// giveUpIfOvertaken finds a task hopeless if it can still fail, and one of its calls could
// now be made only out of order. It must then make none, not even one beside that call.
func (t *Task) giveUpIfOvertaken() bool {
	for i := range t.calls {
		if call := &t.calls[i]; call.Overtaken && call.Stage != wire.Call_BOUND && t.canFail() {
			t.hopeless = call.instance
			return true
		}
	}
	return false
}

// mayMake notes the call as made, unless that is a misuse.
//
// Calls to one system may share a lane, which they join in the order that the rules list
// them. So they must be made in that order, or the task would wait behind itself.
func (t *Task) mayMake(index int) bool {
	call := &t.calls[index]
	switch {
	case t.hasMade(index):
		t.Misused("the rules made the call " + call.spec.Name + " twice; declare a second call to its system")
	case call.Stage == wire.Call_DROPPED:
		t.Misused("the rules made the call " + call.spec.Name + " after one to its system that App.Calls lists later, or after saying that they would not")
	}
	for i := 0; i < index && !t.Stopped(); i++ {
		switch earlier := &t.calls[i]; {
		case earlier.instance != call.instance || t.hasMade(i) || earlier.Stage == wire.Call_DROPPED:
		case t.mayLeaveOut(i):
			earlier.drop()
		default:
			t.Misused("the rules made the call " + call.spec.Name + " before " + earlier.spec.Name + ", which is listed first")
		}
	}
	t.engine.pass.made |= 1 << index
	return !t.Stopped()
}

// Send follows a Make that was due.
func (t *Task) Send(index int, request []byte) {
	if !t.beginStep() {
		return
	}
	switch call, mark := &t.calls[index], xxhash.Sum64(request)|1; {
	case call.made() && t.mayDiffer:
		if mark != call.RequestMark {
			// The rules would take what the system did for one request as done for another.
			t.Misused("the rules made the call " + call.spec.Name + " with another request when they were run again")
		}
	default:
		if !call.spec.Harmless && t.canFail() {
			t.stake(call)
			t.engine.pass.staked = call
		}
		call.RequestMark = mark
		call.bind(request)
	}
	t.endStep()
}

// Reply returns the agreed reply to a call that was made. The program must not keep the bytes.
func (t *Task) Reply(index int) (reply []byte, answered bool) {
	call := &t.calls[index]
	if !t.hasMade(index) {
		t.Misused("the rules waited for the call " + call.spec.Name + ", which they have not made")
	}
	if !t.Stopped() && call.Stage != wire.Call_ANSWERED {
		t.await(call)
	}
	return call.Reply, !t.Stopped()
}

func (t *Task) mayBind(call *call) bool {
	if t.isPaused(call) || !t.reachable(call, call) {
		return false
	}
	if ahead := call.claim.ahead; ahead != nil && !(call.instance.Ordered && ahead.call.Stage == wire.Call_BOUND) {
		t.waitsInLane, ahead.awaited = ahead, true
		t.noteWaitBehind(call.spec.Name, ahead.task)
		return false
	}
	if call.spec.Harmless || !t.canFail() {
		return true
	}
	// After this call the task can only wait, so don't start what can't be finished.
	for i := range t.calls {
		other := &t.calls[i]
		if !other.isStakedBy(call) {
			continue
		}
		if !t.reachable(other, call) {
			return false
		}
		if !t.engine.mayStake(other.instance) {
			t.waitsForSystem = other.instance
			t.noteWaitFor(call.spec.Name, other.instance)
			other.instance.heldBack.Insert(t.number)
			return false
		}
	}
	return !t.giveUpIfTooLateToProbe(call)
}

// reachable reports whether the call's system takes calls and its lane is
// moving. If not, the held call waits, and the task is woken when that changes.
func (t *Task) reachable(call, held *call) bool {
	if call.awaitsSwitchover() {
		t.noteWaitFor(held.spec.Name, call.instance)
		return false
	}
	if !t.engine.hasRoom(call.instance) {
		t.waitsForSystem = call.instance
		t.noteWaitFor(held.spec.Name, call.instance)
		call.instance.waiters.Insert(t.number)
		return false
	}
	if lane := call.claim.lane; lane != nil && lane.unsure > 0 {
		t.waitsInLane = &call.claim
		t.noteWaitInUnsure(held.spec.Name, lane)
		return false
	}
	return true
}

// canFail reports whether the task is certain to have changed nothing, outside or in its state.
func (t *Task) canFail() bool { return t.canFailBut(nil) }

// canFailBut reports whether the task could fail, were that call void.
func (t *Task) canFailBut(void *call) bool {
	for i := range t.calls {
		if call := &t.calls[i]; call != void && call.changesOutside() {
			return false
		}
	}
	return !t.Committed
}

// hasActed reports whether the task is certain to have changed something outside, or its state.
func (t *Task) hasActed() bool {
	for i := range t.calls {
		if call := &t.calls[i]; !call.spec.Harmless && call.Stage == wire.Call_ANSWERED {
			return true
		}
	}
	return t.Committed
}

// decide fixes the task's outcome and lets go of all that it holds.
func (t *Task) decide(outcome Outcome) {
	e := t.engine
	e.assert(t.Result == "", "a task is decided once")
	e.assert(outcome.Result != Failed || t.canFail(), "a task fails only if it has changed nothing outside")
	t.takePosition()
	t.Result, t.Reason, t.Reads, t.ReadMarks = outcome.Result, outcome.Reason, t.Reads[:0], t.ReadMarks[:0]
	t.letGo((*call).drop)
	if e.state.Settings.Total {
		e.endDecided()
	} else {
		e.end(t)
	}
}

// letGo leaves every lane and queue, and passes each unfinished call to drop.
func (t *Task) letGo(drop func(*call)) {
	t.leaveClaims()
	t.stopWaiting()
	for i := range t.calls {
		call := &t.calls[i]
		call.RequestMark, call.LoggedRequest = 0, nil
		if call.unfinished() {
			drop(call)
		}
	}
}

// endDecided ends the decided tasks that have none ahead of them, as total ordering wants.
// A suspended task holds up nobody.
func (e *Engine) endDecided() {
	for first := e.tasks.first(); first != nil && first.Result != ""; first = e.tasks.first() {
		e.end(first)
	}
}

func (t *Task) stopWaiting() {
	for i := range t.calls {
		in := t.calls[i].instance
		in.waiters.Delete(t.number)
		in.heldBack.Delete(t.number)
		in.parkable.Delete(t.number)
		t.calls[i].forgetPause()
	}
}
