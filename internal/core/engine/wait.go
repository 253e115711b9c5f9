package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A task's record says what first held up each of its calls, and its use of the stored
// state. Later causes are not noted: a restored replica runs every task once more than its
// peers do, so running a task that can't go on must change nothing.

// storedState stands for the name of a call, in a wait for a stored value.
const storedState = ""

func (t *Task) hasWaited(call string) bool {
	return slices.ContainsFunc(t.Waits, func(wait *wire.Wait) bool { return wait.Call == call })
}

// firstWait returns a new wait to fill in, or nil if the call has had one.
func (t *Task) firstWait(call string) *wire.Wait {
	if t.hasWaited(call) {
		return nil
	}
	wait := &wire.Wait{Call: call, AfterUs: t.engine.stampUS - t.StampUs}
	t.Waits = append(t.Waits, wait)
	return wait
}

func (t *Task) noteWaitFor(call string, in *instance) {
	if wait := t.firstWait(call); wait != nil {
		wait.System, wait.Cause = in.System, wire.Wait_SYSTEM_FULL
		if !in.Open || in.breaker.OnProbation() {
			wait.Cause = wire.Wait_SYSTEM_AWAY
		}
	}
}

func (t *Task) noteWaitBehind(call string, ahead *Task) {
	if wait := t.firstWait(call); wait != nil {
		t.blame(wait, ahead)
		if call == storedState {
			t.findRound(ahead)
		}
	}
}

// noteWaitInUnsure names the first task whose call holds the whole lane.
func (t *Task) noteWaitInUnsure(call string, l *lane) {
	if wait := t.firstWait(call); wait != nil {
		holder := l.first
		for !holder.call.counted.unsure {
			holder = holder.behind
		}
		t.blame(wait, holder.task)
	}
}

func (t *Task) blame(wait *wire.Wait, ahead *Task) {
	if wait.Position = ahead.Position; ahead.Tenant == t.Tenant {
		wait.Id = ahead.Id
	}
	if ahead.inDoubt() {
		wait.Cause = wire.Wait_DOUBT
	}
}
