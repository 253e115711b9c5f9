package engine

// Settle never doubles a call. So a system that can settle is asked about a call as soon as
// the reply is later than its replies ever are, and not only after CallTicks. For any other
// system an early doubt would only hold lanes and alarm people.
//
// "Ever" is the lesser of the slowest replies of the last two periods. Replies that were lost
// for a moment, and came back through settle, then don't count, and a system that has really
// become slower soon does.

const (
	// A period lasts for both periodTicks and periodReplies.
	periodTicks   = 20
	periodReplies = 32
	// minPatienceTicks leaves a quick system room for a hiccup.
	minPatienceTicks = 4
	// A system that has been on probation for longer than a call may take is asked to settle one
	// every askGapTicks. Until then it is asked at every tick.
	askGapTicks = 5
)

// timeReply follows a good reply to a call that is out.
func (c *call) timeReply() {
	h, took := c.system.Health, c.task.engine.state.Ticks-c.Binding.Tick
	h.Replies++
	h.Slowest = max(h.Slowest, took)
	if !c.inDoubt() { // Such a reply was most likely lost, and not slow.
		c.system.learnUsualTicks(took)
	}
}

// learnPatience is for each tick.
func (e *Engine) learnPatience(s *system) {
	h := s.Health
	if e.state.Ticks%periodTicks != 0 || h.Replies < periodReplies {
		return
	}
	if h.SlowestBefore != 0 {
		h.Patience = max(min(h.Slowest, h.SlowestBefore)+1, minPatienceTicks)
	}
	h.SlowestBefore, h.Slowest, h.Replies = max(h.Slowest, 1), 0, 0
}

// patience is the ticks for which an attempt that is made now may go unanswered. A resumed
// task's is not hurried, since nobody waits for it, and it may well queue behind the others.
func (c *call) patience() uint64 {
	limit, learned := uint64(c.task.engine.state.Settings.CallTicks), c.system.Health.Patience
	if !c.system.Settle || learned == 0 || c.task.Resumed != 0 {
		return limit
	}
	return min(learned, limit)
}

// isUnanswered reports whether an attempt that is out has had its time. An early settle may itself be why an
// attempt was void, so the next is not hurried during its grace.
func (c *call) isUnanswered() bool {
	e, b := c.task.engine, c.Binding
	return e.state.Ticks >= b.DueTick && (!c.inGrace() || e.timeIsUp(b.Tick))
}

// mayAskEarly reports whether a call in doubt should be settled again before its own turn. On
// probation one call at a time is, to learn that the system is back. Once it is, all are,
// since what went wrong with them was most likely the outage.
func (c *call) mayAskEarly() bool {
	e, h, b := c.task.engine, c.system.Health, c.Binding
	switch {
	case b.Performed || b.Endless || b.BadReplies > 0 && !e.mayDefer(c.system):
		return false
	case h.Probation && !e.timeIsUp(h.LostTick):
		return e.state.Ticks > h.AskedTick
	case h.Probation:
		return e.state.Ticks >= h.AskedTick+askGapTicks
	}
	return b.SettleTick <= h.BackTick && h.BackTick < e.state.Ticks
}
