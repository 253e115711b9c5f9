package engine

import (
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
)

func (e *Engine) countEnd(outcome Outcome) {
	if e.state.Ends == nil {
		e.state.Ends = &wire.Ends{}
	}
	if outcome == cancelled {
		e.state.Ends.Cancelled++
		return
	}
	switch ends := e.state.Ends; outcome.Result {
	case Failed:
		ends.Failed, ends.FailedMs, ends.FailedReason = ends.Failed+1, e.state.NowMs, outcome.Reason
	case Rejected:
		ends.Rejected++
	case Unexplained: // It was neither served nor sure to have changed nothing, and has an incident.
	default:
		ends.Done++
	}
}

// Ends counts the tasks that have ended in this cell, whether or not a client was waiting.
// It is nil until one has.
func (e *Engine) Ends() *wire.Ends { return proto.CloneOf(e.state.Ends) }
