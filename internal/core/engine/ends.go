package engine

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine/planning"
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
	case planning.Failed:
		ends.Failed, ends.FailedMs, ends.FailedReason = ends.Failed+1, e.state.NowMs, outcome.Reason
	case planning.Rejected:
		ends.Rejected++
	case planning.Unexplained: // It was neither served nor sure to have changed nothing, and has an incident.
	default:
		ends.Done++
	}
}

// Ends counts the tasks that have ended in this cell, whether or not a client was waiting.
// It is nil until one has.
func (e *Engine) Ends() *wire.Ends { return proto.CloneOf(e.state.Ends) }

// Failures says when each tenant's latest task failed. It is only this replica's view, and is not saved.
type Failures struct {
	LatestMS map[string]int64
	// UnknownMS is that of the latest whose tenant is not known, as after a restart.
	UnknownMS int64
}

const maxFailedTenants = 8192

func (e *Engine) noteFailure(tenant string, outcome Outcome) {
	f := &e.recentEnds.failures
	switch {
	case outcome.Result != planning.Failed || outcome == cancelled:
		return
	case f.LatestMS == nil:
		f.LatestMS = map[string]int64{}
	case len(f.LatestMS) == maxFailedTenants:
		*f = Failures{map[string]int64{}, e.state.NowMs}
	}
	f.LatestMS[tenant] = e.state.NowMs
}

// FailuresAfter leaves out those up to that time.
func (e *Engine) FailuresAfter(ms int64) Failures {
	all := e.recentEnds.failures
	later := Failures{LatestMS: maps.Clone(all.LatestMS)}
	maps.DeleteFunc(later.LatestMS, func(_ string, failedMS int64) bool { return failedMS <= ms })
	if all.UnknownMS > ms {
		later.UnknownMS = all.UnknownMS
	}
	return later
}
