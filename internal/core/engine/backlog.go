package engine

import "larchfield.example/unidose/internal/core/wire"

// A task that is admitted only to wait out its deadline fails for good, where one that is
// refused is sent again. So a cell admits no more than it can work off in time.

const (
	// A backlog may take this share of the deadline to clear. An outage of half the deadline
	// on top of that then still fails no task.
	backlogShare = 3
	// The one line of total ordering is standing once it serves a task that has waited this share of that.
	standingShare = 5
	// Each sample moves an average by one part in this many.
	turnSamples, skipSamples, serviceSamples = 16, 64, 128
	million                                  = 1_000_000
	// A system that more tasks than this do without is one that few need.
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

// timeService follows the end of a task under total ordering.
func (e *Engine) timeService(t *Task) {
	if state := e.state; t.Result != Failed {
		tookMS := min(max(0, state.NowMs-max(state.ServedMs, t.AdmittedMs)), tickMS*int64(state.Settings.CallTicks))
		state.ServedMs = state.NowMs
		state.ServiceUs += (tookMS*1000 - state.ServiceUs) / serviceSamples
		if (state.NowMs-t.AdmittedMs)*1000 > e.backlogUS()/standingShare {
			state.StoodMs = state.NowMs
		}
	}
}

// isBacklogged reports whether a new task of the tenant would wait too long. The tenants
// share what can be served in time as a fair.Share would.
func (e *Engine) isBacklogged(tenant string) bool {
	return e.isLineTooLong(tenant) || e.isSystemBacklogged(tenant)
}

// isLineTooLong is for total ordering, where each conflict stalls every task behind it. The
// line's pace is learnt only while it is standing, since tasks otherwise overlap less than they
// could. It is believed for as long as a brief outage lasts, or a flood would be let in whenever
// the line stopped or emptied.
func (e *Engine) isLineTooLong(tenant string) bool {
	state := e.state
	known := state.StoodMs != 0 && state.NowMs <= state.StoodMs+state.Settings.GetDeadlineMs()/2
	return known && int64(e.tasks.Len()+e.share.Held(tenant))*state.ServiceUs > e.backlogUS()
}

func (e *Engine) isSystemBacklogged(tenant string) bool {
	for _, s := range e.systems {
		// The tasks that have yet to call a system with room to spare wait for something else.
		if spare := e.hasRoom(s) && 2*s.awaited < e.window(s); spare || e.mayDefer(s) {
			continue
		}
		if s.Health.SkippedPpm > maxSkippedPPM {
			if e.overfills(tenant, s) {
				return true
			}
		} else if e.turnsUS(s, s.unmade+min(s.unmade, e.share.Held(tenant))) > e.backlogUS() {
			return true
		}
	}
	return false
}

// overfills is for a system that few tasks need. Which will is not known at admission, and its
// queue must not turn the others away. So it refuses only a tenant that has calls in that queue,
// and only when they come near failing there. One that is away refuses nobody.
func (e *Engine) overfills(tenant string, s *system) bool {
	held := s.needers.Held(tenant)
	return held > 0 && s.Open && !s.Health.Probation && e.turnsUS(s, s.needed+held) > (backlogShare-1)*e.backlogUS()
}

// turnsUS is how long the system needs for that many calls.
func (e *Engine) turnsUS(s *system, calls int) int64 {
	return int64(calls/e.window(s)) * s.Health.TurnUs
}
