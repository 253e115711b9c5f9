package engine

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
	return in.breaker.ProbeYields() && !c.hasOwnTrouble(in)
}

// reviewStalls is for each tick.
func (e *Engine) reviewStalls() {
	if !e.hasLibrary(1) {
		return
	}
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
	e, in := c.task.engine, c.instance()
	if !in.breaker.Yield(c.task.number) {
		return
	}
	for _, number := range in.heldBack.Keys() {
		e.wake(e.numbered(number))
	}
}

// isTenantResting is for a call that its system has turned away.
func (c call) isTenantResting() bool {
	return c.instance().breaker.Rests(c.task.tenantName(), c.task.engine.state.Ticks)
}

// restsWhole reports whether an error leaves the instance alone for a moment, and not only for that call's
// tenant. One whose calls are deferred needs that moment to park their tasks.
func (e *Engine) restsWhole(in *instance) bool { return !e.hasLibrary(1) || e.mayDefer(in.system) }

// holdsUpAll reports whether the instance's outage would stop any other probe too.
func (e *Engine) holdsUpAll(in *instance) bool { return !e.hasLibrary(1) || in.servesAll() }
