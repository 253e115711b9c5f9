package engine

import "larchfield.example/unidose/internal/core/wire"

// On probation one task at a time, the probe, may pass its point of no return. It keeps its turn
// until the system answers it. But a probe may never get that answer from a system that is well,
// and every tenant would then wait for a person. So on evidence of that it gives up its turn. If
// the system is really away, each such turn is one more task that can only wait, so each lasts
// twice as long as the one before.

const (
	// The first turn lasts for at least turnCalls times a call's time. By default the longest is
	// a little over three minutes.
	turnCalls        = 2
	maxTurnDoublings = 5
	// A call that has been void hopelessVoids times is one that the system can't be sent. By
	// default that takes nearly three minutes.
	hopelessVoids = 16
)

// probeIsOut reports whether a task has passed its point of no return on probation,
// and still lacks the system's reply. Its call's going into doubt changes nothing.
func (e *Engine) probeIsOut(s *system) bool { return e.probeCall(s) != nil }

// probeCall returns that task's call to the system, or nil.
func (e *Engine) probeCall(s *system) *call {
	if s.Health.Probe == 0 {
		return nil
	}
	probe, _ := e.tasks.Get(s.Health.Probe)
	if probe == nil || probe.canFail() {
		return nil
	}
	for i := range probe.calls {
		if call := &probe.calls[i]; call.system == s && call.unfinished() {
			return call
		}
	}
	return nil
}

// mayStake reports whether one more task that needs the system may pass its point of
// no return.
func (e *Engine) mayStake(s *system) bool {
	if s.Health.Probation {
		return !e.probeIsOut(s)
	}
	return s.Health.Staked < maxStaked
}

// isStakedBy reports whether a task that passes its point of no return with that call
// must be able to count on this one's system.
func (c *call) isStakedBy(by *call) bool {
	return c == by || c.Stage == wire.Call_NEEDED && !c.deferrable()
}

// stake notes that the task passes its point of no return by making the call.
func (t *Task) stake(by *call) {
	for i := range t.calls {
		call := &t.calls[i]
		if !call.isStakedBy(by) {
			continue
		}
		h := call.system.Health
		h.Staked++
		switch {
		case !h.Probation:
		case call == by && (!call.system.Settle || call.SettledVoids > 0):
			// The task's point of no return is a call to this very system, which performs nothing
			// while it is away. If that can't settle, a new call is the only way to learn that it is
			// back. If it has voided this one, it may drop every attempt and be well otherwise.
			if h.Probe == t.number {
				h.Probe = 0
			}
		case h.Probe != t.number:
			h.Probe, h.TurnTick, h.ProbeLost = t.number, t.engine.state.Ticks, false
		}
	}
}

// noteLostCalls follows the news that a system has ended its connections, or has answered a far later
// call than any of this cell's. Unless it can settle, a call that it had is lost.
func (e *Engine) noteLostCalls(s *system) {
	if call := e.probeCall(s); call != nil && call.outOrAhead() != nil && !s.Settle {
		s.Health.ProbeLost = true
	}
}

// reviewProbe is for each tick.
func (e *Engine) reviewProbe(s *system) {
	call, h := e.probeCall(s), s.Health
	if call == nil || !e.takesCalls(s) || !call.cannotProbe() {
		return
	}
	turn := turnCalls * uint64(e.state.Settings.CallTicks) << min(h.TurnsGivenUp, maxTurnDoublings)
	if doubt := call.task.firstDoubt(); doubt != nil && doubt.system.Health.Probation && !call.task.hasActed() {
		turn *= 2 // The next probe may well get no further.
	}
	if e.state.Ticks >= h.TurnTick+turn {
		h.Probe, h.TurnsGivenUp = 0, h.TurnsGivenUp+1
	}
}

// cannotProbe reports whether to wait for this call of the probe is no way to learn that its
// system is back.
func (c *call) cannotProbe() bool {
	e := c.task.engine
	if out := c.outOrAhead(); out != nil {
		// If nothing else is at stake, another task risks no more than this one.
		return c.system.Health.ProbeLost || out.SettledVoids >= hopelessVoids || c.inDoubt() && c.task.canFailBut(c)
	}
	// The task has yet to send it. It is stuck, as on a doubt or a fault, unless a reply is on its
	// way or it needs a system that would hold up any other task too.
	for i := range c.task.calls {
		other := &c.task.calls[i]
		lost := other.inDoubt() && e.state.Ticks >= other.Binding.DoubtTick+minQuietTicks && !other.wasJustAsked()
		if other != c && other.unfinished() && !other.deferrable() && (other.Stage == wire.Call_BOUND && !lost || other.findsSystemAway()) {
			return false
		}
	}
	return true
}

// wasJustAsked reports whether the answer to the latest question about a call in doubt may be on its way.
func (c *call) wasJustAsked() bool {
	e, asked := c.task.engine, c.Binding.SettleTick
	return e.state.Ticks < asked+minQuietTicks && !e.timeIsUp(asked)
}

// findsSystemAway is false for a system that is out of reach only because this task is its probe, and has yet to ask it.
func (c *call) findsSystemAway() bool {
	e, s := c.task.engine, c.system
	unasked := s.Health.Probe == c.task.number && e.takesCalls(s) && c.outOrAhead() == nil
	return e.outOfReach(s) && !unasked
}

// outOrAhead returns the call if it is out, or else one ahead in its lane that the system has yet to
// answer. A probe that waits behind that waits for the system itself, whose answer ends the probation.
func (c *call) outOrAhead() *call {
	if c.wasSent() {
		return c
	}
	for ahead := c.claim.ahead; ahead != nil; ahead = ahead.ahead {
		if ahead.call.wasSent() && ahead.call.Binding.BadReplies == 0 {
			return ahead.call
		}
	}
	return nil
}

// wasSent is false for a call that doubtUnsent has put in doubt, to which no answer can come.
func (c *call) wasSent() bool { return c.Binding.GetNonce() != 0 }
