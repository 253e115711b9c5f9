package recovery

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// A replay passes over what is older than retention, but an act may count toward a tally for longer: see once.Recovery.Outlasts.
// Each such act that the cell has forgotten is replayed, or else gives a sign. None is passed over in silence.

// noteOutlasting is given an act whose reply the cell lacks.
func (s *search) noteOutlasting(act *outside.Action) {
	outlasts := s.App.Recovery.Outlasts
	if outlasts == nil || s.cell.IsRecent(act) || !outlasts(callid.Name(act.Call), act.Request) {
		return
	}
	switch isForgotten, isSure := s.hasForgotten(act); {
	case isSure && isForgotten:
		s.old[taskOf(act.Call)], s.outlastingActs[xxhash.Sum64String(act.Call)] = true, true
	case !isSure && !s.isCovered(act):
		s.suspectOnce("outlasting:moved", "%.300s is older than retention and still counts, and may not have come with a move: --whole-since counts it, even if it did", act.Call)
	}
}

// hasForgotten reports whether the state that the cell now has of the act's tenant is from before the act.
func (s *search) hasForgotten(act *outside.Action) (isForgotten, isSure bool) {
	name := callid.Tenant(act.Call)
	tenant := s.tenancies[name]
	cell, position := callid.Origin(act.Call)
	wasCopiedAgain := tenant.Home.Arrived != tenant.Received && !tenant.Orphaned
	switch {
	case cell == s.Cell && position <= s.cell.FencedAt:
		return false, true
	case cell == s.Cell:
		return true, !wasCopiedAgain || !s.hasLeft[name]
	case tenant.Orphaned, wasCopiedAgain:
		return tenant.Orphaned, true
	}
	return act.AtUS > s.cell.RememberedUS, s.cell.RememberedUS != 0 || s.cell.FencedAt == 0
}

// checkOutlasting has a task's last life replayed if that still counts. The logs must have all its calls, so that it makes none.
func (s *search) checkOutlasting(task uint64, lives [][]outside.Action) {
	for i, lines := range lives {
		at := slices.IndexFunc(lines, func(line outside.Action) bool { return s.outlastingActs[xxhash.Sum64String(line.Call)] })
		switch {
		case at < 0:
		case i < len(lives)-1:
			s.suspectOnce(lines[at].Call, "%s", s.App.Say("it is older than retention and still counts, but a later {task} has its id, so going on leaves it uncounted"))
		case s.isCovered(&lines[len(lines)-1]), s.unfinished[task], s.onWord[task]:
		case s.lacksACall(lines, lines[at]):
			s.suspectOnce("outlasting", "%.300s is older than retention and still counts, but the logs lack some calls of its %s: give every system's log as far back", lines[at].Call, s.App.Words.Task)
		default:
			s.outlasting[task], s.wanted[task] = true, true
		}
	}
}

func (s *search) lacksACall(life []outside.Action, acted outside.Action) bool {
	lines := s.withoutSpareLookups(life, acted)
	for _, spec := range s.appOf(lines).Rules.Calls() {
		isNeeded := slices.ContainsFunc(lines, func(line outside.Action) bool { return s.callBefore(line.Call) == spec.Name })
		if isNeeded && !hasCall(lines, spec.Name) || !spec.Harmless && s.mayOwe(lines, spec) {
			return true
		}
	}
	return false
}

// withoutSpareLookups keeps, of each harmless call, only the line that the task will go by.
func (s *search) withoutSpareLookups(life []outside.Action, acted outside.Action) []outside.Action {
	kept := slices.DeleteFunc(slices.Clone(life), func(line outside.Action) bool { return actionlog.IsHarmless(s.App, line.Call) })
	for _, spec := range s.App.Rules.Calls() {
		lines := slices.DeleteFunc(slices.Clone(life), func(line outside.Action) bool { return callid.Name(line.Call) != spec.Name })
		if spec.Harmless && len(lines) > 0 {
			kept = append(kept, ownLine(lines, spec, acted))
		}
	}
	return kept
}
