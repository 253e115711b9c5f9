package recovery

import (
	"cmp"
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

// livesOfOverridden is given the lives in their order. An override skipped the positions just before its own, so those are
// free whatever a log that is not read may have. Only a replay that sees every task looks further back, for the ones that clients saw.
func (s *search) livesOfOverridden(lives []lifeAt) (added []lifeAt) {
	s.placeLaterFirsts(lives)
	seesAll := !s.scope.late && len(s.Without) == 0 && s.scope.leftOut() == nil
	if !seesAll || !s.placeFirsts(lives, true) {
		s.placeFirsts(lives, false)
	}
	for _, life := range lives {
		for _, first := range life.firsts {
			life.overridden, life.position = first.Overridden, cmp.Or(first.Position, life.position)
			added = append(added, life)
		}
	}
	slices.Reverse(added) // Of two with one position, the one that was overridden first must come first.
	return added
}

// placeLaterFirsts is for the overrides that came after a move which the cell has forgotten. Each first takes the nearest free position
// below its override's, in that one's cell. With none it would be given a new one, and so push every later task out of its own.
func (s *search) placeLaterFirsts(lives []lifeAt) {
	abroad := map[uint64]bool{}
	for _, life := range lives {
		if life.foreign {
			abroad[life.position] = true
		}
	}
	for _, life := range lives {
		used, floor := s.acted, s.cell.FencedAt
		if life.foreign {
			used, floor = abroad, 0
		} else if life.stay == 0 || life.leftOwing {
			continue
		}
		position := life.position
		for _, first := range life.firsts {
			for position > floor && (used[position] || position == life.position) {
				position--
			}
			if position > floor {
				first.Position, used[position] = position, true
			}
		}
	}
}

// placeFirsts gives each first that needs a position the last one before its override's that is free, and reports whether all got one.
// One that gets none takes its override's, and the cell gives that the next.
func (s *search) placeFirsts(lives []lifeAt, leaveSkipped bool) (placedAll bool) {
	var free gaps
	taken, placedAll := s.cell.FencedAt, true
	for _, life := range lives {
		own := !life.foreign && !life.leftOwing && life.stay == 0
		if own && life.position > taken+1 {
			free = append(free, gap{taken, life.position - 1})
		}
		if taken = max(taken, life.position); !own {
			continue
		}
		next := life.position
		for i, first := range life.firsts {
			if skipped := uint64(len(life.firsts) - i); leaveSkipped && next > skipped {
				free.dropFrom(next - skipped)
			}
			if !first.placed {
				first.Position = free.takeLast(s.acted)
				placedAll = placedAll && first.Position != 0
			}
			next = first.Position
		}
	}
	return placedAll
}

// A gap has the positions above after, through last.
type gap struct{ after, last uint64 }

// gaps are in their order.
type gaps []gap

// dropFrom removes that position and all later ones.
func (g *gaps) dropFrom(position uint64) {
	for len(*g) > 0 && (*g)[len(*g)-1].after+1 >= position {
		*g = (*g)[:len(*g)-1]
	}
	if len(*g) > 0 {
		latest := &(*g)[len(*g)-1]
		latest.last = min(latest.last, position-1)
	}
}

// takeLast removes and returns the last position that is not among the used, or zero.
func (g *gaps) takeLast(used map[uint64]bool) uint64 {
	for len(*g) > 0 {
		position := (*g)[len(*g)-1].last
		if g.dropFrom(position); !used[position] {
			return position
		}
	}
	return 0
}
