package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/wire"
)

// A probe stands for all the tasks that need its system, unless it has trouble of its own: the instance at
// which it acts is stalled, or the system refuses its tenant. Such a probe yields. It then holds back only the
// tasks that have trouble of their own too, and the first that has none takes its turn.
//
// So one tenant's trouble costs one more task past its point of no return, and holds up no other tenant for long.

// hasOwnTrouble is for a call with which its task would probe that instance.
func (c call) hasOwnTrouble(probed *instance) bool {
	return c.instance().breaker.IsStalled() || probed.breaker.Refuses(c.task.tenantName())
}

// mayStakeOn reports whether the task, which needs that instance, may pass its point of no return with this call.
func (c call) mayStakeOn(in *instance) bool {
	if c.task.engine.mayStake(in) {
		return true
	}
	return in.breaker.ProbeYieldsTo(c.task.tenantName()) && !c.hasOwnTrouble(in)
}

// reviewStalls is for each tick.
func (e *Engine) reviewStalls() {
	anyEnded := false
	for in := range e.awakeInstances() {
		anyEnded = in.breaker.JudgeStall(e.timeAt(in), in.InDoubt) || anyEnded
	}
	if anyEnded {
		e.wakeAll()
	}
	for in := range e.awakeInstances() {
		if probe := e.probeCall(in); probe.exists() && probe.isStalledElsewhere() {
			probe.yield()
		}
	}
}

// isStalledElsewhere reports whether a stalled instance has kept the probe from this call for a call's time.
func (c call) isStalledElsewhere() bool {
	if c.task.hasActed() || c.outOrAhead().exists() {
		return false
	}
	doubt := c.task.firstDoubt()
	if !doubt.exists() || doubt.instance().servesAll() {
		return false
	}
	return doubt.instance().breaker.IsStalled() && doubt.time().IsUp(doubt.Binding.Tick)
}

// yield does nothing unless the call's task is the probe of its instance.
func (c call) yield() {
	if in := c.instance(); in.breaker.Yield(c.task.number) {
		c.task.engine.wakeHeldBack(in)
	}
}

func (e *Engine) wakeHeldBack(in *instance) {
	for _, number := range in.heldBack.Keys() {
		e.wake(e.numbered(number))
	}
}

// makeWayAfter comes before the breaker is told of the call's error.
func (c call) makeWayAfter(report *wire.Unsent) {
	e, in := c.task.engine, c.instance()
	// If its tenant was refused already, this says nothing of the others.
	isOwnTrouble := !c.wasTurnedAway() && in.breaker.Refuses(c.task.tenantName())
	probe := e.probeCall(in)
	if !probe.exists() {
		return
	}
	if probe.task != c.task {
		probe.yieldIfNextToBeRefused()
		return
	}
	if report.Rejected {
		in.breaker.LoseProbe() // The system's return would not bring this reply.
	}
	switch {
	case isOwnTrouble:
		c.yield()
	case report.Refused, report.Rejected:
		e.yieldToLastServed(in)
	}
}

// yieldIfNextToBeRefused is for a probe that may wait behind many calls with errors before it gets its own.
func (c call) yieldIfNextToBeRefused() {
	if !c.hasBegun() && c.instance().breaker.Refuses(c.task.tenantName()) {
		c.yield()
	}
}

// yieldToLastServed follows a refusal that may be for many tenants or for all. To try each in turn could outlast
// the deadline, so the likeliest to be served goes at once.
func (e *Engine) yieldToLastServed(in *instance) {
	if tenant, _, _ := callid.Parse(in.LastAnswered(in.Number)); in.breaker.YieldTo(tenant) {
		e.wakeHeldBack(in)
	}
}

// noteUnserved counts the call's tenant among the refused, with no rest.
func (c call) noteUnserved() {
	tick := c.task.engine.state.Ticks
	c.instance().breaker.Refuse(c.task.tenantName(), tick, tick)
}

// leavePlaceToOthers comes before a call goes into doubt. If it has the one place of a probation, the oldest
// task would get that next, and may well be its own tenant's every time.
func (c call) leavePlaceToOthers() {
	e, in := c.task.engine, c.instance()
	if c.counted.State != outbound.Probing || e.restsWhole(in) {
		return
	}
	c.noteUnserved()
	mayWantIt := func(slot tenantSlot) bool {
		tenant := e.tenants.loads.At(slot)
		return tenant.tasks > 0 && tenant.route[in.system.index] == in && !in.breaker.Refuses(tenant.name)
	}
	if slices.ContainsFunc(e.tenants.all, mayWantIt) {
		in.breaker.HoldRefused(e.state.Ticks + reconnectTicks)
	}
}

// awaitsOthersTurn reports whether the call is held for that.
func (c call) awaitsOthersTurn() bool {
	b := c.instance().breaker
	return b.HoldsRefused(c.task.engine.state.Ticks) && b.Refuses(c.task.tenantName())
}

// isTenantResting is for a call that its system has turned away.
func (c call) isTenantResting() bool {
	return c.instance().breaker.Rests(c.task.tenantName(), c.task.engine.state.Ticks)
}

// restsWhole reports whether an error leaves the instance alone for a moment, and not only for that call's
// tenant. One whose calls are deferred needs that moment to park their tasks.
func (e *Engine) restsWhole(in *instance) bool { return e.mayDefer(in.system) }

// holdsUpAll reports whether the instance's outage would stop any other probe too.
func (e *Engine) holdsUpAll(in *instance) bool { return in.servesAll() }
