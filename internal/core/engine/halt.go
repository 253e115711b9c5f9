package engine

import "slices"

// A cell halts when it has evidence that something it relies on is false, so that
// any answer might be wrong. It then admits nothing, answers no read, and runs no task:
// none makes a call, ends or fails. It still agrees on its log, so it keeps the
// replies that arrive, and takes the act that ends the halt. The one exception is a replay,
// in which tasks go as far as the action logs take them: see replay.go.

// Halt returns the oldest reason why the cell is halted, or "" if it is not. A reason
// is one word, which the runbook explains.
func (e *Engine) Halt() string {
	if len(e.state.Halts) == 0 {
		return ""
	}
	return e.state.Halts[0]
}

func (e *Engine) runs() bool { return e.Halt() == "" || e.Replaying() }

// setHalt adds or removes one reason to be halted.
func (e *Engine) setHalt(reason string, halted bool) {
	switch i := slices.Index(e.state.Halts, reason); {
	case halted && i < 0:
		e.state.Halts = append(e.state.Halts, reason)
	case !halted && i >= 0:
		e.state.Halts = slices.Delete(e.state.Halts, i, i+1)
		e.wakeAll()
	}
}
