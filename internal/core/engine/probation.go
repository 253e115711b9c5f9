package engine

// This file tells each instance's circuit breaker what its calls show. Package breaker says what probation is.

// forget notes that the call is given up before its reply is late.
func (c call) forget() {
	if c.state().IsAwaited() {
		c.instance().Breaker.Forget(c.Binding.Tick)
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
	if fresh || !in.Breaker.OnProbation() {
		e.pool.EndProbation(in)
	}
}

// hearVoid takes a void as no sign of work: a system may settle calls and yet perform none.
// But if its calls change nothing and fail by their deadline, none need be held back, and
// those that it drops would otherwise take every turn.
func (e *Engine) hearVoid(call call) {
	in, b := call.instance(), &call.Binding
	if in.Of.Harmless && !e.pool.MayDefer(in.Of) {
		e.hear(call)
	} else if e.pool.TimeAt(in).IsUp(max(call.rare().DoubtTick, b.Tick+call.graceTicks())) {
		in.Breaker.EndGap() // Settle has only now come back, which is worth a probe.
	}
}

// hearBadly takes a bad reply as a weaker sign, which ends no probation: a gateway may
// send one for a system that is hung.
func (e *Engine) hearBadly(call call) {
	if !call.instance().Breaker.OnProbation() {
		e.hear(call)
	}
}
