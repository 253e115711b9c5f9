package succession

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Hearsay has the Holders that each of a cell's machines last spoke of, while it is in touch.
type Hearsay map[string]*wire.Holders

// Attested returns the latest that three machines agree on, or else those that were known. It is for a node that
// is outside the cell, and must outvote two wrong replicas. It goes back too, if the cell has gone back to old disks.
func (h Hearsay) Attested(known *wire.Holders) *wire.Holders {
	var said []*wire.Holders
	for _, machine := range slices.Sorted(maps.Keys(h)) {
		said = append(said, h[machine])
	}
	slices.SortFunc(said, Compare)
	for last := len(said) - 1; last >= quorum-1; last-- {
		if Compare(said[last], said[last-quorum+1]) == 0 {
			return said[last]
		}
	}
	return known
}

// Believed returns the latest that a machine of the cell may go by. It takes a replica's word, as Raft does, but no spare's
// alone. Three machines are enough for one that has been away while all the replicas that it knew were replaced.
func (h Hearsay) Believed(s Seating) *wire.Holders {
	latest := s.Holders
	for _, machine := range slices.Sorted(maps.Keys(h)) {
		said := h[machine]
		if Compare(said, s.Holders) < 0 && h.isUnanimous(Seating{s.Machines, said}) {
			return said // The cell has gone back to old or blank disks, and this machine's holders are of a lost history.
		}
		if s.NameOf(machine) != 0 && Compare(said, latest) > 0 {
			latest = said
		}
	}
	if attested := h.Attested(latest); Compare(attested, latest) > 0 {
		return attested
	}
	return latest
}

// isUnanimous reports whether all five holders speak of just that seating.
func (h Hearsay) isUnanimous(s Seating) bool {
	for id := uint64(1); id <= size; id++ {
		if said, heard := h[s.Holder(id)]; !heard || Compare(said, s.Holders) != 0 {
			return false
		}
	}
	return true
}
