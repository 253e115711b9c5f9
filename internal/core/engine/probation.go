package engine

import (
	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/engine/outbound"
)

// This file tells each instance's circuit breaker what its calls show. Package breaker says what probation is.

// watch looks, at each tick, for the signs that an instance is away.
func (e *Engine) watch(in *instance) {
	in.out.Trim()
	in.debts.Trim()
	in.breaker.Tick(e.state.Ticks)
	silent := in.breaker.IsSilent(e.timeAt(in), in.out.SentTicks)
	closed := in.Phase() == outbound.Closed && e.state.Ticks >= in.breaker.LostTick()+breaker.QuietTicks
	if silent || closed || e.isChallengeOverdue(in) {
		e.putOnProbation(in)
	}
	e.putChallenge(in)
	e.stir(in)
}

func (e *Engine) putOnProbation(in *instance) {
	if in.breaker.OnProbation() {
		return
	}
	if in.Open {
		in.breaker.Lose(e.state.Ticks)
	}
	in.breaker.Trip()
	for _, number := range in.waiters.Keys() {
		e.wake(e.numbered(number)) // Some now need credit, and no longer room.
	}
}

// forget notes that the call is given up before its reply is late.
func (c call) forget() {
	if c.state().IsAwaited() {
		c.instance().breaker.Forget(c.Binding.Tick)
	}
}

// hear takes a reply to the call as a sign that its instance is at work.
//
// A reply from before the probation may turn up during it, from the journal of a shim
// that has restarted or from one that was paused. So it counts only if it came through
// the open epoch, or if its call was made on probation.
func (e *Engine) hear(call call) {
	in, b := call.instance(), &call.Binding
	fresh := b.OnProbation || in.Holds(b.Nonce) || in.Open && call.rare().SettleEpoch == in.Number
	if fresh || !in.breaker.OnProbation() {
		e.endProbation(in)
	}
}

// endProbation is for each reply that shows the instance to be at work.
func (e *Engine) endProbation(in *instance) {
	if in.breaker.OnProbation() {
		in.debts.Clear()
		in.heldBack.ReviewAll()
	}
	in.breaker.Recover(e.state.Ticks)
	if in.breaker.EndOffer() {
		e.reviewPauses()
	}
	e.stir(in)
}

// hearVoid takes a void as no sign of work: a system may settle calls and yet perform none.
// But if its calls change nothing and fail by their deadline, none need be held back, and
// those that it drops would otherwise take every turn.
func (e *Engine) hearVoid(call call) {
	in, b := call.instance(), &call.Binding
	if in.system.harmless && !e.mayDefer(in.system) {
		e.hear(call)
	} else if e.timeAt(in).IsUp(max(call.rare().DoubtTick, b.Tick+call.graceTicks())) {
		in.breaker.EndGap() // Settle has only now come back, which is worth a probe.
	}
}

// hearBadly takes a bad reply as a weaker sign, which ends no probation: a gateway may
// send one for a system that is hung.
func (e *Engine) hearBadly(call call) {
	if !call.instance().breaker.OnProbation() {
		e.hear(call)
	}
}

// isConnected reports whether the instance has an epoch to which calls may be bound.
func (e *Engine) isConnected(in *instance) bool {
	return in.Open && !e.isHeld(in.label) && !in.controller().IsChallenged()
}

func (e *Engine) takesCalls(in *instance) bool {
	if !e.isConnected(in) {
		return false
	}
	return !in.breaker.OnProbation() || in.Probing == 0 && e.probeIsDue(in)
}

// outOfReach reports whether the instance has no open epoch, has just failed a probe, or has an open debt.
// One that is on probation and has been asked nothing is within reach, since it may well
// be back.
func (e *Engine) outOfReach(in *instance) bool {
	justFailed := in.breaker.OnProbation() && in.breaker.IsResting(e.state.Ticks)
	return justFailed || !e.takesCalls(in) || e.anyOwed(in).exists()
}
