package breaker

// Settle never doubles a call. So a system that can settle is asked about a call as soon as
// the reply is later than its replies ever are, and not only after a call's whole time.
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

// TimeReply follows a good reply that took so many ticks. One to a call in doubt was most likely lost, and not slow.
func (b Breaker) TimeReply(took uint64, inDoubt bool) {
	b.h.Replies++
	b.h.Slowest = max(b.h.Slowest, took)
	if !inDoubt {
		b.learnUsualTicks(took)
	}
}

func (b Breaker) learnPatience(tick uint64) {
	h := b.h
	if tick%periodTicks != 0 || h.Replies < periodReplies {
		return
	}
	if h.SlowestBefore != 0 {
		h.Patience = max(min(h.Slowest, h.SlowestBefore)+1, minPatienceTicks)
	}
	h.SlowestBefore, h.Slowest, h.Replies = max(h.Slowest, 1), 0, 0
}

// Patience is more ticks than the system's replies take, and at most a call's time.
func (b Breaker) Patience(now Time) uint64 {
	if b.h.Patience == 0 {
		return now.Call
	}
	return min(b.h.Patience, now.Call)
}

// Asked notes that the system is asked to settle a call.
func (b Breaker) Asked(tick uint64) { b.h.AskedTick = tick }

// AskGapIsOver reports whether a system that has long been on probation may be asked about another call.
func (b Breaker) AskGapIsOver(tick uint64) bool { return tick >= b.h.AskedTick+askGapTicks }

// MayAskEarly reports whether a call that was last asked about at that tick should be again, before its own
// turn. On probation one call at a time is, to learn that the system is back. Once it is, all are,
// since what went wrong with them was most likely the outage.
func (b Breaker) MayAskEarly(now Time, askedTick uint64) bool {
	switch h := b.h; {
	case !h.Probation:
		return askedTick <= h.BackTick && h.BackTick < now.Tick
	case now.IsUp(h.LostTick):
		return b.AskGapIsOver(now.Tick)
	default:
		return now.Tick > h.AskedTick
	}
}
