package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
)

// The settings may mark a system as one whose calls can be deferred. Tasks then pass their
// point of no return whether or not it is in reach, and those that it keeps waiting are
// parked: see park.go. A fact's calls can be deferred at any system.

// deferrable is false for a call in a lane, which could not keep its place from the disk, and for one that has no instance to be owed to.
func (c call) deferrable() bool {
	if c.instance().IsNobody() && !c.task.waits() {
		return false
	}
	return c.task.engine.pool.MayDeferFor(c.spec.system, c.task.isFact) && !c.hasLane
}

// mayCommitUnsent follows a pass that took the rules to their end. It reports whether they have
// committed, and all that remains is to send calls that can be deferred. Such a task has no answered
// call to take it past its point of no return, and would otherwise fail for want of their systems.
// One that a docket or a cut-off may stop does not commit: it would leave the lanes in which a stop finds it.
func (t liveTask) mayCommitUnsent() (unsent bool) {
	if !t.engine.pass.commitAsked || !t.canFail() {
		return false
	}
	for i := range t.claims() {
		if subjects.MayStop(t.engine.rules, t.plannedClaim(i)) {
			return false
		}
	}
	for i := range t.callCount() {
		if call := t.call(i); call.unfinished() && t.hasMade(i) {
			if unsent = call.Stage == wire.Call_NEEDED && call.deferrable(); !unsent {
				return false
			}
		}
	}
	return unsent
}

// parkIfDeferred follows a pass that took the rules to their end, and left the task with no
// claim. It parks the task if all that remains is to send calls that are being deferred.
func (t liveTask) parkIfDeferred() {
	remains := func(i int) bool { return t.call(i).unfinished() && t.hasMade(i) }
	for i := range t.callCount() {
		if call := t.call(i); remains(i) && (call.Stage != wire.Call_NEEDED || !call.deferrable() || call.wasSettled()) {
			return
		}
	}
	due := false
	for i := range t.callCount() {
		if in := t.call(i).instance(); remains(i) {
			t.isListed = true
			due = t.engine.pool.AwaitParking(in, t.number, t.isFact) || due
		}
	}
	if !due {
		return
	}
	for i := range t.callCount() {
		if call := t.call(i); call.unfinished() && !t.hasMade(i) {
			call.drop()
		}
	}
	t.park()
}

// IsStranded reports whether a task in flight can't fail, and can't end before a system that is away has taken a deferrable call.
// It would be parked, but that it probes that system, or has its call in doubt there.
func (e *Engine) IsStranded(admission uint64) bool {
	t := e.numbered(admission)
	if !t.exists() || !t.hasEnding || t.canFail() {
		return false
	}
	for i := range t.callCount() {
		if call := t.call(i); call.unfinished() && call.deferrable() {
			if b := call.instance().Breaker; b.OnProbation() && e.state.Ticks >= b.LostTick()+instances.ReconnectTicks {
				return true
			}
		}
	}
	return false
}

// passTurn follows a void from settle. If the call was a parked task's probe, the task goes to the back
// of its queue. Such a probe leaves no doubt and keeps no memory, so the next need not wait for it.
//
// The void may prove false. To make the call again at once would be no safer, and a task
// takes the proof that has come for it when it is resumed.
func (c call) passTurn() {
	t := c.task
	if t.Resumed == 0 || t.rare().Fault != "" || !c.instance().Breaker.OnProbation() || c.Stage != wire.Call_NEEDED {
		return
	}
	for i := range t.callCount() {
		if other := t.call(i); other.unfinished() && (other.Stage != wire.Call_NEEDED || !other.deferrable()) {
			return
		}
	}
	c.instance().Breaker.EndGap()
	t.park()
}

// wasSettled reports whether an attempt was sent and then found void. The word for that may
// prove false, so the call waits in memory, and in its cell, where the proof will come. But see passTurn.
func (c call) wasSettled() bool {
	return slices.ContainsFunc(c.task.rare().Settled, func(in *wire.Settled) bool { return callid.Name(in.Call) == c.spec.Name })
}
