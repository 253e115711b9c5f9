package engine

import "larchfield.example/unidose/internal/core/wire"

// A task that is admitted only to wait out its deadline fails for good, where one that is
// refused is sent again. So a cell admits no more than it can work off in time.

const (
	// A backlog may take this share of the deadline to clear. An outage of half the deadline
	// on top of that then still fails no task.
	backlogShare = 3
	// The one line of total ordering is standing once its first task has waited this share of that.
	standingShare = 5
	// Each sample moves an average by one part in this many.
	turnSamples, skipSamples, serviceSamples = 16, 64, 128
	million                                  = 1_000_000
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

// timeService follows the end of a task under total ordering.
func (e *Engine) timeService(t *Task) {
	if state := e.state; t.Result != Failed {
		tookMS := min(max(0, state.NowMs-max(state.ServedMs, t.AdmittedMs)), tickMS*int64(state.Settings.CallTicks))
		state.ServedMs = state.NowMs
		state.ServiceUs += (tookMS*1000 - state.ServiceUs) / serviceSamples
	}
}

// isBacklogged reports whether a new task of the tenant would wait too long. The tenants
// share what can be served in time as a fair.Share would.
func (e *Engine) isBacklogged(tenant string) bool {
	return e.isLineTooLong(tenant) || e.isSystemBacklogged(tenant)
}

// isLineTooLong is for total ordering, where each conflict stalls every task behind it. The
// line's pace is known only while it is standing, since tasks otherwise overlap less than they
// could. Nor does it say anything while the line is stopped, as by an outage.
func (e *Engine) isLineTooLong(tenant string) bool {
	state, first := e.state, e.tasks.first()
	if !state.Settings.GetTotal() || first == nil {
		return false
	}
	standing := (state.NowMs-first.AdmittedMs)*1000 > e.backlogUS()/standingShare
	moving := state.NowMs <= state.ServedMs+tickMS*int64(state.Settings.CallTicks)
	return standing && moving && int64(e.tasks.Len()+e.share.Held(tenant))*state.ServiceUs > e.backlogUS()
}

func (e *Engine) isSystemBacklogged(tenant string) bool {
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
