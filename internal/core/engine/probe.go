package engine

import (
	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/wire"
)

// On probation one task at a time, the probe, may pass its point of no return. The breaker keeps its turn, and this
// file finds the evidence on which it gives that up.

// A call that has been void hopelessVoids times is one that the system can't be sent. By
// default that takes nearly three minutes.
const hopelessVoids = 16

// probeIsOut reports whether a task has passed its point of no return on probation,
// and still lacks the system's reply. Its call's going into doubt changes nothing.
func (e *Engine) probeIsOut(in *instance) bool { return e.probeCall(in).exists() }

// probeCall returns that task's call to the system, or none.
func (e *Engine) probeCall(in *instance) call {
	if in.breaker.State() != breaker.Probing {
		return noCall
	}
	probe := e.numbered(in.breaker.Probe())
	if !probe.exists() || probe.canFail() {
		return noCall
	}
	for i := range probe.callCount() {
		if call := probe.call(i); call.instance() == in && call.unfinished() {
			return call
		}
	}
	return noCall
}

// mayStake reports whether one more task that needs the system may pass its point of
// no return.
func (e *Engine) mayStake(in *instance) bool {
	if in.breaker.OnProbation() {
		return !e.probeIsOut(in)
	}
	return in.breaker.MayStake()
}

// isStakedBy reports whether a task that passes its point of no return with that call
// must be able to count on this one's system.
func (c call) isStakedBy(by call) bool {
	return c == by || c.Stage == wire.Call_NEEDED && !c.deferrable()
}

// stake notes that the task passes its point of no return by making the call.
func (t liveTask) stake(by call) {
	for i := range t.callCount() {
		call := t.call(i)
		if !call.isStakedBy(by) {
			continue
		}
		b := call.instance().breaker
		b.Stake()
		switch {
		case !b.OnProbation():
		case call == by && (!call.instance().Settle || call.rare().SettledVoids > 0):
			// The task's point of no return is a call to this very system, which performs nothing
			// while it is away. If that can't settle, a new call is the only way to learn that it is
			// back. If it has voided this one, it may drop every attempt and be well otherwise.
			b.EndProbe(t.number)
		default:
			b.StartProbe(t.number, t.engine.state.Ticks)
		}
	}
}

// noteLostCalls follows the news that a system has ended its connections, or has answered a far later
// call than any of this cell's. Unless it can settle, a call that it had is lost.
func (e *Engine) noteLostCalls(in *instance) {
	probe := e.probeCall(in)
	if !probe.exists() {
		return
	}
	if out := probe.outOrAhead(); out.exists() && !out.canBeSettled() {
		in.breaker.LoseProbe()
	}
}

// reviewProbe is for each tick.
func (e *Engine) reviewProbe(in *instance) {
	call := e.probeCall(in)
	if !call.exists() || !e.takesCalls(in) || !call.cannotProbe() {
		return
	}
	doubt := call.task.firstDoubt()
	nextGetsNoFurther := doubt.exists() && doubt.instance().breaker.OnProbation() && !call.task.hasActed()
	in.breaker.PassTurn(e.timeAt(in), nextGetsNoFurther)
}

// cannotProbe reports whether to wait for this call of the probe is no way to learn that its
// system is back.
func (c call) cannotProbe() bool {
	e := c.task.engine
	if out := c.outOrAhead(); out.exists() {
		// If nothing else is at stake, another task risks no more than this one.
		return c.instance().breaker.ProbeIsLost() || out.rare().SettledVoids >= hopelessVoids || c.inDoubt() && c.task.canFailBut(c)
	}
	// The task has yet to send it. It is stuck, as on a doubt or a fault, unless a reply is on its
	// way or it needs a system that would hold up any other task too.
	for i := range c.task.callCount() {
		other := c.task.call(i)
		lost := other.inDoubt() && e.state.Ticks >= other.rare().DoubtTick+breaker.QuietTicks && !other.wasJustAsked()
		if other != c && other.unfinished() && !other.deferrable() && (other.Stage == wire.Call_BOUND && !lost || other.findsSystemAway()) {
			return false
		}
	}
	return true
}

// wasJustAsked reports whether the answer to the latest question about a call in doubt may be on its way.
func (c call) wasJustAsked() bool {
	e, asked := c.task.engine, c.rare().SettleTick
	return e.state.Ticks < asked+breaker.QuietTicks && !c.time().IsUp(asked)
}

// findsSystemAway is false for a system that is out of reach only because this task is its probe, and has yet to ask it.
func (c call) findsSystemAway() bool {
	e, in := c.task.engine, c.instance()
	unasked := in.breaker.Probe() == c.task.number && e.takesCalls(in) && !c.outOrAhead().exists()
	return e.outOfReach(in) && !unasked && e.holdsUpAll(in)
}

// outOrAhead returns the call if it is out, or else one ahead in its lane that the system has yet to
// answer. A probe that waits behind that waits for the system itself, whose answer ends the probation.
func (c call) outOrAhead() call {
	if c.wasSent() {
		return c
	}
	for ahead := c.ahead(); ahead.exists(); ahead = ahead.ahead() {
		if ahead.wasSent() && ahead.rare().BadReplies == 0 {
			return ahead
		}
	}
	return noCall
}

// wasSent is false for a call that doubtUnsent has put in doubt, to which no answer can come.
func (c call) wasSent() bool { return c.Binding.Nonce != 0 }
