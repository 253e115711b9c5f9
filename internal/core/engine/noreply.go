package engine

import (
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/wire"
)

// Over HTTP an exchange can end with no reply. That proves nothing of what the system did, unless the
// operator has listed its status as not_performed. But it does show that to wait is of no use.

// restTicks is how long a system on probation is left alone after such an end. Errors come back at
// once, so its probes would otherwise follow each other too closely for any task to be parked.
const restTicks = 2 * instances.ReconnectTicks

// noteError counts an exchange that gave no reply. It is no sign of life: a proxy answers so for a system that is away.
func (c call) noteError() {
	e, in := c.task.engine, c.instance()
	if in.Breaker.BadReply(); in.Breaker.IsBroken() {
		e.pool.PutOnProbation(in)
	}
	in.Breaker.RestUntil(e.state.Ticks + restTicks)
	if in.Breaker.OnProbation() {
		in.Breaker.Refuse(c.task.tenantName(), e.state.Ticks+restTicks)
	}
}

// takeRefusal follows a status that proves the attempt void.
func (c call) takeRefusal(report *wire.Unsent) {
	c.noteError()
	c.retryLater(report.RetryAfterMs)
}

// takeNoReply leaves the call awaited, so that it keeps its place in the window. An
// outage would otherwise put calls in doubt as fast as a proxy can answer. Only one that changes
// nothing is given up sooner, and only while its system is otherwise well.
func (c call) takeNoReply(report *wire.Unsent) {
	retryAfterMS := report.RetryAfterMs
	if !c.Binding.NoReply {
		c.noteError()
	}
	if c.isRepeatable() {
		c.retryLater(retryAfterMS)
		return
	}
	if retryAfterMS > 0 {
		c.pause(int64(retryAfterMS))
	}
	c.change(func() {
		c.noteNoReply()
		if c.isGivenUp() {
			c.becomeInDoubt()
		}
	})
}

func (c call) isGivenUp() bool {
	return c.spec.Harmless && !c.instance().Breaker.OnProbation() && !c.mayRedeliver()
}

// hasNoWayLeft reports whether the exchange is over, and nothing can bring its reply.
func (c call) hasNoWayLeft() bool {
	return c.Binding.NoReply && !c.canBeSettled() && !c.mayRedeliver()
}

func (c call) isRepeatable() bool { return c.spec.Harmless && c.instance().Abilities.GetRepeatable() }

// isDueAgain is for a repeatable call in doubt. The reply to an attempt that is over answers nothing, so
// each is given twice as long as the last, unless its shim was lost. A slow system then gets through.
func (c call) isDueAgain() bool {
	b, now := &c.Binding, c.time()
	return c.rare().DoubtTick < b.DueTick || now.Tick >= b.Tick+now.Call<<min(c.Voids, 2)
}
