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
func (e *Engine) window(s *system) int {
	if s.Window == 0 {
		return e.maxOut()
	}
	return min(int(s.Window), e.maxOut())
}

// sureWindow is how many calls the system takes at once however busy the other cells grow.
func (e *Engine) sureWindow(s *system) int {
	switch {
	case e.state.Settings.GetTotal() && s.isStepped():
		return 1
	case s.SureWindow == 0:
		return e.window(s)
	}
	return min(int(s.SureWindow), e.maxOut())
}

// takeFirstWindows lets a new cell bound what it admits while a system or its shim has yet to start.
func (e *Engine) takeFirstWindows(windows []*wire.FirstWindow) {
	for _, window := range windows {
		if s := e.system(window.System); s != nil {
			s.SureWindow = window.Calls
		}
	}
}

// isStepped reports whether the calls of a lane are known to go one at a time.
func (s *system) isStepped() bool { return s.Number > 0 && !s.Ordered }

// hasRoom is false in a fenced cell, whose tasks may run in a replay but must bind nothing.
func (e *Engine) hasRoom(s *system) bool {
	return e.state.Fence == nil && e.takesCalls(s) && s.awaited < e.window(s) && s.votesKept() < e.maxOut() &&
		s.awaitedBytes < maxOutBytes && len(s.Votes) < maxOutBytes
}
