package engine

import "larchfield.example/unidose/internal/core/wire"

// A task that is admitted only to wait out its deadline fails for good, where one that is
// refused is sent again. So a cell admits no more than it can work off in time.

const (
	// A backlog may take this share of the deadline to clear. An outage of half the deadline
	// on top of that then still fails no task.
	backlogShare = 3
	// Each sample moves an average by one part in this many.
	turnSamples, skipSamples = 16, 64
	million                  = 1_000_000
	// A system that more tasks than this do without gets no task refused. Which of them will
	// need it is not known at admission, and its queue must not turn the others away.
	maxSkippedPPM = million * 3 / 4
)

func (e *Engine) backlogUS() int64 { return e.state.Settings.GetDeadlineMs() * 1000 / backlogShare }

// timeTurn follows a good reply to a call that is out. The sample is capped, because the
// cell's time also runs while the cell stalls.
func (c *call) timeTurn() {
	state, h := c.task.engine.state, c.system.Health
	if c.counted.isAwaited() {
		tookMS := min(max(0, state.NowMs-c.Binding.BoundMs), 2*tickMS*int64(state.Settings.CallTicks))
		h.TurnUs += (tookMS*1000 - h.TurnUs) / turnSamples
	}
}

// countUse follows the end of a call, whether it was made or not.
func (c *call) countUse() {
	switch h := c.system.Health; {
	case c.Stage == wire.Call_ANSWERED:
		h.SkippedPpm -= h.SkippedPpm / skipSamples
	case c.task.Result != Failed:
		h.SkippedPpm += (million - h.SkippedPpm) / skipSamples
	}
}

// isBacklogged reports whether a new task of the tenant would wait too long for a system.
// The tenants share what it can serve in time as a fair.Share would.
func (e *Engine) isBacklogged(tenant string) bool {
	for _, s := range e.systems {
		h := s.Health
		// The tasks that have yet to call a system with room to spare wait for something else.
		spare := e.hasRoom(s) && 2*s.awaited < e.window(s)
		if spare || h.SkippedPpm > maxSkippedPPM || e.mayDefer(s) {
			continue
		}
		ahead := s.unmade + min(s.unmade, e.share.Held(tenant))
		if int64(ahead/e.window(s))*h.TurnUs > e.backlogUS() {
			return true
		}
	}
	return false
}
