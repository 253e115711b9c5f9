package engine

// A system is silent when it has answered no call for as long as one call may take. Ten
// calls that are each late by a tenth of that, with no reply to any other meanwhile, are as
// sure a sign. A call is late only once it has outlasted the system's usual time, or a burst
// would make any system seem silent before its first reply could come.

// firstUsualTicks is for a system that has yet to reply. A call of 0.2 s may see that many.
const firstUsualTicks = 3

func (e *Engine) isSilent(s *system) bool {
	h := s.Health
	if h.Unheard == 0 {
		return false
	}
	if e.timeIsUp(h.UnheardTick) {
		return true
	}
	usual := s.usualTicks()
	if h.Probation || e.state.Ticks <= h.UnheardTick+usual {
		return false
	}
	var lateness uint64
	for _, bound := range e.bound {
		if sent := bound.call.Binding.Tick; bound.call.system == s && sent >= h.UnheardTick && e.state.Ticks > sent+usual {
			lateness += e.state.Ticks - sent - usual
		}
	}
	return lateness >= uint64(e.state.Settings.GetCallTicks())
}

func (s *system) usualTicks() uint64 {
	if s.Health.UsualTicks == 0 {
		return firstUsualTicks
	}
	return s.Health.UsualTicks
}

// learnUsualTicks follows a reply that took that many ticks. A call that takes just as long
// may see one more, if it leaves just before a tick. The estimate falls at once and rises by
// one tick at a time, so that a few slow replies don't hide the hang that follows them.
func (s *system) learnUsualTicks(took uint64) {
	s.Health.UsualTicks = max(minQuietTicks, min(took, s.usualTicks())+1)
}
