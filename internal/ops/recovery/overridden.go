package recovery

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// An override in the logs shows that another task was rejected before it. That one gets a turn of its
// own, and the cell rebuilds it if it has to. No log has its position, which is one of those that the logs skip.

// firstsOf returns the ids that a call's task overrides, the latest first.
func firstsOf(call string) (ids []string) {
	_, id, _ := callid.Parse(call)
	for id, isOverride := engine.FirstOf(id); isOverride; id, isOverride = engine.FirstOf(id) {
		ids = append(ids, id)
	}
	return ids
}

// noteOverridden is told of each call that the cell lacks.
func (s *search) noteOverridden(call string) {
	for _, id := range firstsOf(call) {
		tenant, _, _ := callid.Parse(call)
		s.overridden[actionlog.HashOfTask(tenant, id)] = true
	}
}

// A first is a task that was overridden.
type first struct {
	*wire.Overridden
	// placed says that the cell knows its position, so it needs none.
	placed bool
}

// findFirsts returns those that the task which acted overrides, the latest first. Each has its last line at every harmless call.
func (s *search) findFirsts(acted outside.Action) (firsts []first, err error) {
	for _, id := range firstsOf(acted.Call) {
		tenant, _, _ := callid.Parse(acted.Call)
		task, found := actionlog.HashOfTask(tenant, id), first{Overridden: &wire.Overridden{Id: id}}
		lives, err := s.livesOf(task)
		if err != nil {
			return nil, err
		}
		for _, spec := range s.App.Rules.Calls() {
			lines := slices.DeleteFunc(slices.Concat(lives...), func(line outside.Action) bool { return callid.Name(line.Call) != spec.Name })
			if spec.Harmless && len(lines) > 0 {
				found.Attempts = append(found.Attempts, s.attemptsOf([]outside.Action{ownLine(lines, spec, acted)})...)
			}
		}
		found.placed = !s.cell.Unplaced[task] && slices.ContainsFunc(found.Attempts, func(attempt *wire.Evidence) bool {
			cell, number := callid.Origin(attempt.Call)
			return cell != s.Cell || number <= s.cell.FencedAdmission
		})
		firsts = append(firsts, found)
	}
	return firsts, nil
}

// livesOfOverridden is given the lives in their order. Each first that needs a position takes the last one before its
// override's that is free. If none is, it takes its override's, and the cell gives that the next.
func (s *search) livesOfOverridden(lives []lifeAt) (added []lifeAt) {
	var skipped gaps
	taken := s.cell.FencedAt
	for _, life := range lives {
		own := !life.foreign && !life.leftOwing && life.stay == 0
		if own && life.position > taken+1 {
			skipped = append(skipped, gap{taken, life.position - 1})
		}
		taken = max(taken, life.position)
		turn := life
		for _, first := range life.firsts {
			if own && !first.placed {
				if free, found := skipped.takeLast(s.acted); found {
					first.Position, turn.position = free, free
				}
			}
			turn.overridden = first.Overridden
			added = append(added, turn)
		}
	}
	slices.Reverse(added) // Of two with one position, the one that was overridden first must come first.
	return added
}

// A gap has the positions above after, through last.
type gap struct{ after, last uint64 }

// gaps are in their order.
type gaps []gap

// takeLast removes and returns the last position that is not among the used.
func (g *gaps) takeLast(used map[uint64]bool) (position uint64, found bool) {
	for len(*g) > 0 {
		latest := &(*g)[len(*g)-1]
		position = latest.last
		if latest.last--; latest.last == latest.after {
			*g = (*g)[:len(*g)-1]
		}
		if !used[position] {
			return position, true
		}
	}
	return 0, false
}
