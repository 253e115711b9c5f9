package engine

import "larchfield.example/unidose/internal/core/engine/breaker"

// time counts ticks and not the clock. While a cell has no majority, replies
// can't be agreed and ticks can't either, so an outage puts no call in doubt. Nor does a slow
// cell, whose leader marks its ticks as lagging.
func (c call) time() breaker.Time { return c.task.engine.pool.TimeAt(c.instance()) }

// timeReply follows a good reply to a call that is out.
func (c call) timeReply() {
	now := c.time()
	if c.instance().Breaker.TimeReply(now.Tick-c.Binding.Tick, c.inDoubt()); c.task.Resumed != 0 {
		c.instance().Breaker.PaceDrain(now, c.Binding.Tick, c.instance().Awaited-c.instance().Resumed)
	}
}

// patience is the ticks for which an attempt that is made now may go unanswered. Unless its system can settle, an
// early doubt would only hold lanes and alarm people. A resumed task's is not hurried either, since nobody waits
// for it, and it may well queue behind the others.
func (c call) patience() uint64 {
	if !c.instance().Settle || c.task.Resumed != 0 {
		return c.time().Call
	}
	return c.instance().Breaker.Patience(c.time())
}

// isUnanswered reports whether an attempt that is out has had its time. An early settle may itself be why an
// attempt was void, so the next is not hurried during its grace.
func (c call) isUnanswered() bool {
	now, b := c.time(), &c.Binding
	return now.Tick >= b.DueTick && (!c.inGrace() || now.IsUp(b.Tick))
}

// mayAskEarly reports whether a call in doubt should be settled again before its own turn.
func (c call) mayAskEarly() bool {
	b := &c.Binding
	if b.Performed || b.Endless || c.rare().BadReplies > 0 && !c.task.engine.pool.MayDefer(c.spec.system) {
		return false
	}
	return c.instance().Breaker.MayAskEarly(c.time(), c.rare().SettleTick)
}
