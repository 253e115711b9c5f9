package engine

import (
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/lanes"
	"larchfield.example/unidose/internal/core/wire"
)

// A task's record says what first held up each of its calls, and its use of the stored
// state. Later causes are not noted: a restored replica runs every task once more than its
// peers do, so running a task that can't go on must change nothing.

// storedState stands for the name of a call, in a wait for a stored value.
const storedState = ""

// waitedFlag returns the flag that says whether the named call has had a wait.
func (t liveTask) waitedFlag(call string) *bool {
	for i := range t.engine.calls {
		if t.engine.calls[i].Name == call {
			return &t.call(i).hasWaited
		}
	}
	return &t.hasWaitedForState
}

func (t liveTask) hasWaited(call string) bool { return *t.waitedFlag(call) }

func (t liveTask) keepWait(wait *wire.Wait) {
	t.engine.scratch = appendWait(t.engine.scratch[:0], wait)
	t.extend(&t.waitsText, t.engine.scratch)
	*t.waitedFlag(wait.Call) = true
}

func (t liveTask) noteWait(wait *wire.Wait) {
	wait.AfterUs = t.engine.stampUS - t.StampUs
	t.keepWait(wait)
}

func (t liveTask) noteWaitFor(call string, in *instances.Instance) {
	if t.hasWaited(call) {
		return
	}
	wait := &wire.Wait{Call: call, System: in.System, Cause: wire.Wait_SYSTEM_FULL}
	if !in.Open || in.Breaker.OnProbation() {
		wait.Cause = wire.Wait_SYSTEM_AWAY
	}
	t.noteWait(wait)
}

func (t liveTask) noteWaitBehind(call string, ahead liveTask) {
	if !t.hasWaited(call) {
		t.blame(call, ahead)
	}
}

// noteWaitInUnsure names the first task whose call holds the whole lane.
func (t liveTask) noteWaitInUnsure(call string, lane lanes.Lane) {
	if t.hasWaited(call) {
		return
	}
	holder := t.engine.claimingCall(t.engine.lanes.First(lane))
	for !holder.counted.is(unsureCall) {
		holder = holder.behind()
	}
	t.blame(call, holder.task)
}

func (t liveTask) blame(call string, ahead liveTask) {
	wait := &wire.Wait{Call: call, Position: ahead.Position}
	if ahead.tenantSlot == t.tenantSlot {
		wait.Id = ahead.id()
	}
	if ahead.inDoubt() {
		wait.Cause = wire.Wait_DOUBT
	}
	t.noteWait(wait)
}
