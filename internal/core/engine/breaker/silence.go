package breaker

import "iter"

// A system is silent when it has answered no call for as long as one call may take. Ten
// calls that are each late by a tenth of that, with no reply to any other meanwhile, are as
// sure a sign. A call is late only once it has outlasted the system's usual time, or a burst
// would make any system seem silent before its first reply could come.

// firstUsualTicks is for a system that has yet to reply. A call of 0.2 s may see that many.
const firstUsualTicks = 3

// IsSilent is given the tick at which each call that is out was sent, in any order.
func (b Breaker) IsSilent(now Time, sent iter.Seq[uint64]) bool {
	h := b.h
	if h.Unheard == 0 {
		return false
	}
	if now.IsUp(h.UnheardTick) {
		return true
	}
	usual := b.usualTicks()
	if h.Probation || now.Tick <= h.UnheardTick+usual {
		return false
	}
	return lateness(sent, h.UnheardTick, now.Tick-usual) >= now.Call
}

// lateness adds up how long before one tick each call was sent, of those that were sent since another.
func lateness(sent iter.Seq[uint64], since, before uint64) (ticks uint64) {
	for tick := range sent {
		if since <= tick && tick < before {
			ticks += before - tick
		}
	}
	return ticks
}

func (b Breaker) usualTicks() uint64 {
	if b.h.UsualTicks == 0 {
		return firstUsualTicks
	}
	return b.h.UsualTicks
}

// learnUsualTicks follows a reply that took that many ticks. A call that takes just as long
// may see one more, if it leaves just before a tick. The estimate falls at once and rises by
// one tick at a time, so that a few slow replies don't hide the hang that follows them.
func (b Breaker) learnUsualTicks(took uint64) {
	b.h.UsualTicks = max(QuietTicks, min(took, b.usualTicks())+1)
}
