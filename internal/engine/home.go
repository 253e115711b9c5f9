package engine

import (
	"fmt"
	"slices"
	"strings"

	"unidose/internal/placement"
	"unidose/internal/wire"
)

// placementKey is on the disk and not in the saved state, which is written whole
// twice a second.
const placementKey = "p"

// found adopts the founding placement. Only the first one in the log counts, so
// no file can change what a cell owns afterwards.
func (e *Engine) found(founding *wire.Placement) {
	if e.founding == nil && len(founding.GetCells()) > 0 {
		e.table.set(placementKey, wire.Marshal(founding))
		e.founding = placement.New(founding)
	}
}

func (e *Engine) restoreFounding() error {
	founding := &wire.Placement{}
	if err := founding.UnmarshalVT(e.table.get(placementKey)); err != nil {
		return fmt.Errorf("decoding the placement: %w", err)
	}
	if len(founding.Cells) > 0 {
		e.founding = placement.New(founding)
	}
	return nil
}

// Founding returns nil until an entry has brought the placement. A cell without
// one is alone, and owns every group.
func (e *Engine) Founding() *placement.Founding { return e.founding }

// Moved returns the home of each group that the cell knows to have been in a move.
func (e *Engine) Moved() (homes []*wire.Home) {
	for _, group := range e.state.Groups {
		homes = append(homes, group.Home)
	}
	return homes
}

// Owner returns the cell that owns the group. This cell knows for certain whether
// that is itself. Any other cell that it names knows at least as much as it does,
// so going from each to the next comes to an end.
func (e *Engine) Owner(group string) string {
	if known := e.group(group); known != nil {
		return known.Home.Cell
	}
	if e.founding == nil {
		return e.cell
	}
	return e.founding.Cell(group)
}

// Moves counts the moves of the group that this cell knows of, undone ones among them.
func (e *Engine) Moves(group string) uint64 { return e.group(group).GetHome().GetVersion() }

// Serves returns Accepted if this cell may answer for the group, and otherwise
// Halted, Elsewhere or Moving.
func (e *Engine) Serves(group string) Refusal {
	switch {
	case e.Halt() != "":
		return Halted
	case e.Owner(group) == e.cell:
		return Accepted
	case e.stage(group) == wire.Move_COPIED:
		return Moving // The source may already be sending its clients here.
	}
	return Elsewhere
}

// ReadPosition returns the position that a read of the group is as of, given the
// one at which it entered the log. The group may have arrived since.
func (e *Engine) ReadPosition(group string, position uint64) uint64 {
	return max(position, e.group(group).GetSincePosition())
}

func (e *Engine) stage(group string) wire.Move_Stage { return e.group(group).GetMove().GetStage() }

// group returns nil for one that this cell knows of no move of.
func (e *Engine) group(name string) *wire.Group {
	if i, known := e.findGroup(name); known {
		return e.state.Groups[i]
	}
	return nil
}

// groupOrFounding returns what the cell knows, which is not kept until keep.
func (e *Engine) groupOrFounding(name string) *wire.Group {
	if known := e.group(name); known != nil {
		return known
	}
	return &wire.Group{Home: &wire.Home{Group: name, Cell: e.Owner(name)}}
}

func (e *Engine) keep(group *wire.Group) {
	if i, known := e.findGroup(group.Home.Group); !known {
		e.state.Groups = slices.Insert(e.state.Groups, i, group)
	}
}

func (e *Engine) findGroup(name string) (int, bool) {
	return slices.BinarySearchFunc(e.state.Groups, name, func(group *wire.Group, name string) int {
		return strings.Compare(group.Home.Group, name)
	})
}
