package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// A call that is bound can't be taken back, and its time runs. So a cell binds no more than
// its system can take at once. The other tasks wait in the engine, where their deadline still
// reaches them and nothing about them can be in doubt.

// maxOutBytes bounds the requests that are awaited, and the votes in the stream. Either may be
// sent in one piece, which must fit a frame and a connection's spool.
const maxOutBytes = 8 << 20

// maxOut bounds an epoch's stream of votes, and any window.
func (p *pool) maxOut() int { return max(1, int(p.now.Settings().GetMaxInFlight())/4) }

// window is how many of the system's calls may be awaited. One in doubt is not among them,
// since its reply may never come.
func (p *pool) window(in *instance) int {
	if in.Window == 0 {
		return p.maxOut()
	}
	return min(int(in.Window), p.maxOut())
}

// sureWindow is how many calls the system takes at once however busy the other cells grow.
func (p *pool) sureWindow(in *instance) int {
	switch {
	case p.now.IsTotal() && in.IsStepped():
		return 1
	case in.SureWindow == 0:
		return p.window(in)
	}
	return min(int(in.SureWindow), p.maxOut())
}

// takeFirstWindows lets a new cell bound what it admits while a system or its shim has yet to start.
func (p *pool) takeFirstWindows(windows []*wire.FirstWindow) {
	for _, window := range windows {
		if in := p.addressed(window.System, window.Instance); in != nil {
			in.Resize(0, window.Calls)
		}
	}
}

// hasRoom is false in a fenced cell, whose tasks may run in a replay but must bind nothing.
func (p *pool) hasRoom(in *instance) bool {
	return !p.now.IsFenced() && p.takesCalls(in) && in.Awaited < p.window(in) && in.VotesKept() < p.maxOut() &&
		in.AwaitedBytes < maxOutBytes && len(in.Votes) < maxOutBytes
}

// takesResumed reports whether the instance has room for the call of one more task that was parked.
func (p *pool) takesResumed(in *instance) bool {
	if in.breaker.OnProbation() && in.resumed > 0 {
		return false
	}
	return p.hasRoom(in) && in.resumed < in.breaker.DrainWindow()
}

// reconnectTicks is how long tasks wait in memory for a system that has just gone out of
// reach, or been probed. Its shim may only be reconnecting.
const reconnectTicks = 5

func (p *pool) mayDefer(s *system) bool {
	return !p.now.IsTotal() && slices.Contains(p.now.Settings().GetDeferrable(), s.name)
}

// defers reports whether the tasks that wait for the system should be parked now.
func (p *pool) defers(in *instance) bool {
	return !p.hasRoom(in) && (p.takesCalls(in) || p.now.IsFenced() || p.now.Ticks() >= in.breaker.TriedTick()+reconnectTicks)
}

// probeIsDue needs no gap if no call is in doubt, as after a person has reconciled.
func (p *pool) probeIsDue(in *instance) bool {
	if in.breaker.IsResting(p.now.Ticks()) && p.mayDefer(in.system) {
		return false
	}
	return in.InDoubt == 0 || in.breaker.GapIsOver(p.now.Ticks())
}

// takesFollowUp leaves most of the window to new calls. A system on probation gets one at a time.
func (p *pool) takesFollowUp(in *instance, madeThisTick int) bool {
	switch {
	case p.isHeld(in.label), len(in.Votes) >= maxOutBytes:
		return false
	case in.breaker.OnProbation():
		return in.breaker.AskGapIsOver(p.now.Ticks())
	}
	return madeThisTick <= p.window(in)/4
}

func (p *pool) callMS(in *instance) int64 { return present.TickMS * int64(p.timeAt(in).Call) }
