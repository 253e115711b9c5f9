package engine

import "larchfield.example/unidose/internal/core/wire"

// A call that is bound can't be taken back, and its time runs. So a cell binds no more than
// its system can take at once. The other tasks wait in the engine, where their deadline still
// reaches them and nothing about them can be in doubt.

// maxOutBytes bounds the requests that are awaited, and the votes in the stream. Either may be
// sent in one piece, which must fit a frame and a connection's spool.
const maxOutBytes = 8 << 20

// maxOut bounds an epoch's stream of votes, and any window.
func (e *Engine) maxOut() int { return max(1, int(e.state.Settings.GetMaxInFlight())/4) }

// window is how many of the system's calls may be awaited. One in doubt is not among them,
// since its reply may never come.
func (e *Engine) window(in *instance) int {
	if in.Window == 0 {
		return e.maxOut()
	}
	return min(int(in.Window), e.maxOut())
}

// sureWindow is how many calls the system takes at once however busy the other cells grow.
func (e *Engine) sureWindow(in *instance) int {
	switch {
	case e.state.Settings.GetTotal() && in.IsStepped():
		return 1
	case in.SureWindow == 0:
		return e.window(in)
	}
	return min(int(in.SureWindow), e.maxOut())
}

// takeFirstWindows lets a new cell bound what it admits while a system or its shim has yet to start.
func (e *Engine) takeFirstWindows(windows []*wire.FirstWindow) {
	for _, window := range windows {
		if in := e.addressed(window.System, window.Instance); in != nil {
			in.Resize(0, window.Calls)
		}
	}
}

// hasRoom is false in a fenced cell, whose tasks may run in a replay but must bind nothing.
func (e *Engine) hasRoom(in *instance) bool {
	return e.state.Fence == nil && e.takesCalls(in) && in.Awaited < e.window(in) && in.VotesKept() < e.maxOut() &&
		in.AwaitedBytes < maxOutBytes && len(in.Votes) < maxOutBytes
}

// takesResumed reports whether the instance has room for the call of one more task that was parked.
func (e *Engine) takesResumed(in *instance) bool {
	if in.breaker.OnProbation() && in.resumed > 0 {
		return false
	}
	return e.hasRoom(in) && in.resumed < in.breaker.DrainWindow()
}
