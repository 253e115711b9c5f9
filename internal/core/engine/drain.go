package engine

// A backlog of parked tasks could swamp the system that it waited for. Its calls would then
// go into doubt while they queued there, and settle would void them again and again.
//
// So the calls of resumed tasks have a window, as TCP's packets do. It is small when the system
// comes back, grows by one with each prompt reply, and shrinks by one with each slow one. A call that
// times out makes it small again at once.

const (
	minDrainWindow = 16
	maxDrainWindow = 256
	// A reply is slow after this share of a call's time. The window may have doubled by then.
	slowReplyShare = 3
	// A resumed task with a fault leaves the window, and is an incident. The tenants share
	// maxStuck of those, so that a backlog which all faults stays on the disk.
	maxStuck = 512
)

// drainWindow is how many calls of resumed tasks the system may have at once.
func (s *system) drainWindow() int { return minDrainWindow + int(s.Health.DrainCredit) }

// paceDrain follows a good reply to a call that is out.
func (c *call) paceDrain() {
	state, h := c.task.engine.state, c.system.Health
	switch {
	case c.task.Resumed == 0:
	case state.Ticks-c.Binding.Tick <= uint64(state.Settings.CallTicks/slowReplyShare):
		h.DrainCredit = min(h.DrainCredit+1, maxDrainWindow-minDrainWindow)
	case h.DrainCredit > 0:
		h.DrainCredit--
	}
}

// restartDrain follows a call's timeout.
func (c *call) restartDrain() {
	if c.task.Resumed != 0 {
		c.system.Health.DrainCredit = 0
	}
}
