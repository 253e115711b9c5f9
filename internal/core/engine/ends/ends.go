// Package ends counts how a cell's tasks have ended. Only the totals are saved, and none of it decides anything.
package ends

import (
	"maps"
	"strings"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// A Tally has the totals, and what this replica has seen of late.
type Tally struct {
	now    present.Cell
	saved  **wire.Ends
	recent recentEnds
}

// New keeps only its own part of the state.
func New(s *wire.EngineState) Tally {
	t := Tally{now: present.Of(s), saved: &s.Ends}
	t.recent.failures.UnknownMS = s.Ends.GetFailedMs()
	return t
}

// Succeed takes over what an earlier tally of the same state has seen.
func (t *Tally) Succeed(earlier *Tally) { t.recent = earlier.recent }

type outcome struct{ Result, Reason string }

func (o outcome) isCancelled() bool { return o == outcome{planning.Failed, planning.ReasonCancelled} }

// Add counts a task that has just ended. It keeps the tenant's name, and no other string.
func (t *Tally) Add(tenant, result, reason string) {
	if result == planning.Failed {
		reason = strings.Clone(reason) // Both counts keep the latest.
	}
	end := outcome{result, reason}
	t.recent.add(end, t.now.MS())
	t.countEnd(end)
	t.noteFailure(tenant, end)
}

func (t *Tally) countEnd(end outcome) {
	if *t.saved == nil {
		*t.saved = &wire.Ends{}
	}
	if end.isCancelled() {
		(*t.saved).Cancelled++
		return
	}
	switch ends := *t.saved; end.Result {
	case planning.Failed:
		ends.Failed, ends.FailedMs, ends.FailedReason = ends.Failed+1, t.now.MS(), end.Reason
	case planning.Rejected:
		ends.Rejected++
	case planning.Unexplained: // It was neither served nor sure to have changed nothing, and has an incident.
	default:
		ends.Done++
	}
}

// Totals counts the tasks that have ended in this cell, whether or not a client was waiting.
// It is nil until one has.
func (t *Tally) Totals() *wire.Ends { return proto.CloneOf(*t.saved) }

// Failures says when each tenant's latest task failed. It is only this replica's view, and is not saved.
type Failures struct {
	LatestMS map[string]int64
	// UnknownMS is that of the latest whose tenant is not known, as after a restart.
	UnknownMS int64
}

const maxFailedTenants = 8192

func (t *Tally) noteFailure(tenant string, end outcome) {
	f := &t.recent.failures
	switch {
	case end.Result != planning.Failed || end.isCancelled():
		return
	case f.LatestMS == nil:
		f.LatestMS = map[string]int64{}
	case len(f.LatestMS) == maxFailedTenants:
		*f = Failures{map[string]int64{}, t.now.MS()}
	}
	f.LatestMS[tenant] = t.now.MS()
}

// FailuresAfter leaves out those up to that time.
func (t *Tally) FailuresAfter(ms int64) Failures {
	all := t.recent.failures
	later := Failures{LatestMS: maps.Clone(all.LatestMS)}
	maps.DeleteFunc(later.LatestMS, func(_ string, failedMS int64) bool { return failedMS <= ms })
	if all.UnknownMS > ms {
		later.UnknownMS = all.UnknownMS
	}
	return later
}
