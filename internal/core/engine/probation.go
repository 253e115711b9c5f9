package engine

// This file tells each instance's circuit breaker what its calls show. Package breaker says what probation is.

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
		e.pool.endProbation(in)
	}
}

// hearVoid takes a void as no sign of work: a system may settle calls and yet perform none.
// But if its calls change nothing and fail by their deadline, none need be held back, and
// those that it drops would otherwise take every turn.
func (e *Engine) hearVoid(call call) {
	in, b := call.instance(), &call.Binding
	if in.system.harmless && !e.pool.mayDefer(in.system) {
		e.hear(call)
	} else if e.pool.timeAt(in).IsUp(max(call.rare().DoubtTick, b.Tick+call.graceTicks())) {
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
