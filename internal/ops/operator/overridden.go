package operator

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// An override in the logs shows that another task was rejected before it. That one gets a turn of its
// own, and the cell rebuilds it if it has to. No log has its position, which is one of those that the logs skip.

// firstsOf returns the ids that a call's task overrides, the latest first.
func firstsOf(call string) (ids []string) {
	_, id, _ := engine.ParseCall(call)
	for id, isOverride := engine.FirstOf(id); isOverride; id, isOverride = engine.FirstOf(id) {
		ids = append(ids, id)
	}
	return ids
}

// noteOverridden is told of each call that the cell lacks.
func (s *search) noteOverridden(call string) {
	for _, id := range firstsOf(call) {
		tenant, _, _ := engine.ParseCall(call)
		s.overridden[hashOfTask(tenant, id)] = true
	}
}

// livesOfOverridden is given the lives in their order. Each overridden task takes the last position before its
// override's that is free. If none is, it takes its override's, and the cell gives that the next.
func (s *search) livesOfOverridden(lives []lifeAt) (added []lifeAt) {
	type gap struct{ after, last uint64 }
	var gaps []gap
	taken := s.cell.fencedAt
	for _, life := range lives {
		own := !life.foreign && !life.leftOwing
		if own && life.position > taken+1 {
			gaps = append(gaps, gap{taken, life.position - 1})
		}
		taken = max(taken, life.position)
		first := life
		for _, first.overridden = range life.firsts {
			if own && len(gaps) > 0 {
				free := &gaps[len(gaps)-1]
				if first.position, free.last = free.last, free.last-1; free.last == free.after {
					gaps = gaps[:len(gaps)-1]
				}
			}
			added = append(added, first)
		}
	}
	slices.Reverse(added) // Of two with one position, the one that was overridden first must come first.
	return added
}

// overriddenAt has the task's last line at each harmless call before its override acted.
func (s *search) overriddenAt(at lifeAt, acted outside.Action) (*wire.Overridden, error) {
	overridden := &wire.Overridden{Id: at.overridden}
	if !at.foreign {
		overridden.Position = at.position
	}
	tenant, _, _ := engine.ParseCall(acted.Call)
	lives, err := s.livesOf(hashOfTask(tenant, at.overridden))
	for _, spec := range s.App.Rules.Calls() {
		lines := slices.DeleteFunc(slices.Concat(lives...), func(line outside.Action) bool { return engine.CallName(line.Call) != spec.Name })
		if spec.Harmless && len(lines) > 0 {
			overridden.Attempts = append(overridden.Attempts, s.attemptsOf([]outside.Action{ownLine(lines, spec, acted)})...)
		}
	}
	return overridden, err
}
