package breaker

// A backlog of parked tasks could swamp the system that it waited for. Its calls would then
// go into doubt while they queued there, and settle would void them again and again.
//
// So the calls of resumed tasks have a window, as TCP's packets do. It is small when the system
// comes back, grows by one with each prompt reply, and shrinks by one with each slow one. A call that
// times out makes it small again at once.

const (
	minDrainWindow = 16
	// It grows to maxDrainWindow, and one more for every DrainShare other calls that the system has.
	maxDrainWindow, DrainShare = 256, 4
	// A reply is slow after this share of a call's time. The window may have doubled by then.
	slowReplyShare = 3
)

// DrainWindow is how many calls of resumed tasks the system may have at once.
func (b Breaker) DrainWindow() int { return minDrainWindow + int(b.h.DrainCredit) }

// PaceDrain follows a good reply to such a call, which was sent at that tick.
func (b Breaker) PaceDrain(now Time, sentTick uint64, otherCalls int) {
	switch h := b.h; {
	case now.Tick-sentTick <= now.Call/slowReplyShare:
		h.DrainCredit = min(h.DrainCredit+1, maxDrainWindow-minDrainWindow+uint32(max(otherCalls, 0)/DrainShare))
	case h.DrainCredit > 0:
		h.DrainCredit--
	}
}

// RestartDrain follows the timeout of such a call.
func (b Breaker) RestartDrain() { b.h.DrainCredit = 0 }
