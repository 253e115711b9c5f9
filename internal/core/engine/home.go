package engine

import (
	"cmp"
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

// Tenancies returns an encoded wire.Tenancies.
func (e *Engine) Tenancies() []byte { return e.encodeTenancies(e.state.Tenants...) }

// TenancyOf is Tenancies for just one tenant, which need not have moved.
func (e *Engine) TenancyOf(tenant string) []byte {
	return e.encodeTenancies(e.tenancyOrFounding(tenant))
}

func (e *Engine) encodeTenancies(list ...*wire.Tenancy) []byte {
	return wire.Marshal(&wire.Tenancies{
		Cell: e.cell, List: list, Fenced: e.isFencedOrBlank(), HearingShims: e.isHearingShims(),
		Disputed: slices.ContainsFunc(e.state.Fence.GetTestimonies(), (*wire.Testimony).GetDisputed),
	})
}

// Arrivals returns the moves of which this cell has the last page, and has not heard the end.
func (e *Engine) Arrivals() (moves []*wire.Move) {
	for _, tenant := range e.state.Tenants {
		if tenant.Move.GetStage() == wire.Move_COPIED {
			moves = append(moves, atStage(tenant.Move, wire.Move_COPIED))
		}
	}
	return moves
}

// CompareHomes is positive if a is the later. In one history the versions would tell. But a
// restored cell may undo a move that it had handed over, and the hand-over is what counts.
func CompareHomes(a, b *wire.Home) int {
	return cmp.Or(cmp.Compare(a.GetArrived(), b.GetArrived()), cmp.Compare(a.GetVersion(), b.GetVersion()))
}

// Owner returns the cell that owns the tenant. This cell knows for certain whether
// that is itself. Any other cell that it names knows at least as much as it does,
// so going from each to the next comes to an end.
func (e *Engine) Owner(tenant string) string {
	if known := e.tenancy(tenant); known != nil {
		return known.Home.Cell
	}
	if e.founding == nil {
		return e.cell
	}
	return e.founding.Cell(tenant)
}

// Moves counts the moves of the tenant that this cell knows of, undone ones among them.
func (e *Engine) Moves(tenant string) uint64 { return e.tenancy(tenant).GetHome().GetVersion() }

// Serves returns Accepted if this cell may answer for the tenant, and otherwise
// Halted, Elsewhere or Moving.
func (e *Engine) Serves(tenant string) Refusal {
	switch {
	case e.Halt() != "":
		return Halted
	case e.Owner(tenant) == e.cell:
		return Accepted
	case e.stage(tenant) == wire.Move_COPIED, e.tenancy(tenant).GetAwaited() != nil:
		return Moving // The source may already be sending its clients here.
	}
	return Elsewhere
}

// ReadPosition returns the position that a read of the tenant is as of, given the
// one at which it entered the log. Its count of moves may have risen since.
func (e *Engine) ReadPosition(tenant string, position uint64) uint64 {
	return max(position, e.tenancy(tenant).GetSincePosition())
}

func (e *Engine) stage(tenant string) wire.Move_Stage { return e.tenancy(tenant).GetMove().GetStage() }

// tenancy returns nil unless this cell knows of a move of the tenant.
func (e *Engine) tenancy(name string) *wire.Tenancy {
	if i, known := e.findTenancy(name); known {
		return e.state.Tenants[i]
	}
	return nil
}

// tenancyOrFounding makes up the tenancy of a tenant that has never moved. Such a one
// becomes part of the state only if it is given to keep.
func (e *Engine) tenancyOrFounding(name string) *wire.Tenancy {
	if known := e.tenancy(name); known != nil {
		return known
	}
	tenant := &wire.Tenancy{Home: &wire.Home{Tenant: name, Cell: e.Owner(name)}}
	e.noteStay(tenant)
	return tenant
}

func (e *Engine) keep(tenant *wire.Tenancy) {
	if i, known := e.findTenancy(tenant.Home.Tenant); !known {
		e.state.Tenants = slices.Insert(e.state.Tenants, i, tenant)
	}
}

func (e *Engine) findTenancy(name string) (int, bool) {
	return slices.BinarySearchFunc(e.state.Tenants, name, func(tenant *wire.Tenancy, name string) int {
		return strings.Compare(tenant.Home.Tenant, name)
	})
}
