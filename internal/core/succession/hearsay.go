package succession

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Hearsay has the last word of each of a cell's machines, while it is in touch.
//
// A machine of the cell needs none of it to follow the holders. It takes the Later of its own and any that it is
// told of, since a machine tells only of what was committed. To ask for more would leave a replica that has missed
// two handovers deaf to both new holders. To go back would let machines that know of no handover depose the true ones.
type Hearsay map[string]*wire.Word

// Attested returns the latest holders that three machines agree on, or else those that were known. It is for a node
// that is outside the cell, and must outvote two wrong replicas.
//
// It goes back only if no machine in touch knows better, as when the whole cell is put on old disks. A shim
// must hear such a cell in order to fence it, and forwards no call for it meanwhile: see shim/witness.go.
func (h Hearsay) Attested(known *wire.Holders) *wire.Holders {
	var said []*wire.Holders
	for _, machine := range slices.Sorted(maps.Keys(h)) {
		said = append(said, h[machine].GetHolders())
	}
	slices.SortFunc(said, Compare)
	for last := len(said) - 1; last >= quorum-1; last-- {
		switch {
		case Compare(said[last], said[last-quorum+1]) != 0:
		case last == len(said)-1:
			return said[last]
		default:
			return Later(known, said[last])
		}
	}
	return known
}
