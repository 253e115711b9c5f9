package engine

import (
	"fmt"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/placement"
	"larchfield.example/unidose/internal/core/wire"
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
// one is alone, and owns every tenant.
func (e *Engine) Founding() *placement.Founding { return e.founding }

// Moved returns the home of each tenant that the cell knows to have been in a move.
func (e *Engine) Moved() (homes []*wire.Home) {
	for _, tenant := range e.state.Tenants {
		homes = append(homes, tenant.Home)
	}
	return homes
}

// Owner returns the cell that owns the tenant. This cell knows for certain whether
// that is itself. Any other cell that it names knows at least as much as it does,
// so going from each to the next comes to an end.
func (e *Engine) Owner(tenant string) string {
	if known := e.tenant(tenant); known != nil {
		return known.Home.Cell
	}
	if e.founding == nil {
		return e.cell
	}
	return e.founding.Cell(tenant)
}

// Moves counts the moves of the tenant that this cell knows of, undone ones among them.
func (e *Engine) Moves(tenant string) uint64 { return e.tenant(tenant).GetHome().GetVersion() }

// Serves returns Accepted if this cell may answer for the tenant, and otherwise
// Halted, Elsewhere or Moving.
func (e *Engine) Serves(tenant string) Refusal {
	switch {
	case e.Halt() != "":
		return Halted
	case e.Owner(tenant) == e.cell:
		return Accepted
	case e.stage(tenant) == wire.Move_COPIED:
		return Moving // The source may already be sending its clients here.
	}
	return Elsewhere
}

// ReadPosition returns the position that a read of the tenant is as of, given the
// one at which it entered the log. The tenant may have arrived since.
func (e *Engine) ReadPosition(tenant string, position uint64) uint64 {
	return max(position, e.tenant(tenant).GetSincePosition())
}

func (e *Engine) stage(tenant string) wire.Move_Stage { return e.tenant(tenant).GetMove().GetStage() }

// tenant returns nil for one that this cell knows of no move of.
func (e *Engine) tenant(name string) *wire.Tenant {
	if i, known := e.findTenant(name); known {
		return e.state.Tenants[i]
	}
	return nil
}

// tenantOrFounding returns what the cell knows, which is not kept until keep.
func (e *Engine) tenantOrFounding(name string) *wire.Tenant {
	if known := e.tenant(name); known != nil {
		return known
	}
	return &wire.Tenant{Home: &wire.Home{Tenant: name, Cell: e.Owner(name)}}
}

func (e *Engine) keep(tenant *wire.Tenant) {
	if i, known := e.findTenant(tenant.Home.Tenant); !known {
		e.state.Tenants = slices.Insert(e.state.Tenants, i, tenant)
	}
}

func (e *Engine) findTenant(name string) (int, bool) {
	return slices.BinarySearchFunc(e.state.Tenants, name, func(tenant *wire.Tenant, name string) int {
		return strings.Compare(tenant.Home.Tenant, name)
	})
}
