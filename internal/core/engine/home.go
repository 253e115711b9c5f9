package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/tenants"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/placement"
	"larchfield.example/unidose/internal/core/wire"
)

// Founding returns nil until an entry has brought the placement. A cell without
// one is alone, and owns every tenant.
func (e *Engine) Founding() *placement.Founding { return e.homes.Founding() }

// Moved returns the home of each tenant that the cell knows to have been in a move.
func (e *Engine) Moved() (moved []*wire.Home) {
	for _, tenant := range e.homes.All() {
		moved = append(moved, tenant.Home)
	}
	return moved
}

// Tenancies returns an encoded wire.Tenancies.
func (e *Engine) Tenancies() []byte { return e.encodeTenancies(e.homes.All()...) }

// TenancyOf is Tenancies for just one tenant, which need not have moved.
func (e *Engine) TenancyOf(tenant string) []byte {
	return e.encodeTenancies(e.homes.TenancyOrFounding(tenant))
}

func (e *Engine) encodeTenancies(list ...*wire.Tenancy) []byte {
	return wire.Marshal(&wire.Tenancies{
		Cell: e.cell, List: list, Fenced: e.isFencedOrBlank(), HearingShims: e.roll.IsHearingShims(), Horizon: e.horizon.Told(), NowMs: e.state.NowMs, Halted: e.Halt() != "",
		DisksFull: e.state.DisksFull, Disputed: slices.ContainsFunc(e.state.Fence.GetTestimonies(), (*wire.Testimony).GetDisputed),
		Waiting: e.state.Waiting, FormerCallers: e.state.FormerCallers, LeftOut: e.state.LeftOut,
	})
}

// Arrivals returns the moves of which this cell has the last page, and has not heard the end.
func (e *Engine) Arrivals() (moves []*wire.Move) {
	for _, tenant := range e.homes.All() {
		if tenant.Move.GetStage() == wire.Move_COPIED {
			moves = append(moves, homes.AtStage(tenant.Move, wire.Move_COPIED))
		}
	}
	return moves
}

// Moves counts the moves of the tenant that this cell knows of, undone ones among them.
func (e *Engine) Moves(tenant string) uint64 { return e.homes.Moves(tenant) }

// Serves returns Accepted if this cell may answer for the tenant, and otherwise
// Halted, Elsewhere or Moving.
func (e *Engine) Serves(tenant string) Refusal {
	switch {
	case e.Halt() != "", waiting.Waits(e.state, tenant) && e.homes.Owns(tenant):
		return Halted
	case e.Owner(tenant) == e.cell:
		return Accepted
	case e.homes.Stage(tenant) == wire.Move_COPIED, e.homes.Tenancy(tenant).GetAwaited() != nil:
		return Moving // The source may already be sending its clients here.
	}
	return Elsewhere
}

// ReadPosition returns the position that a read of the tenant is as of, given the
// one at which it entered the log. Its count of moves may have risen since.
func (e *Engine) ReadPosition(tenant string, position uint64) uint64 {
	return max(position, e.homes.SincePosition(tenant))
}

// Owner returns the cell that owns the tenant, as far as this one knows.
func (e *Engine) Owner(tenant string) string { return e.homes.Owner(tenant) }

// HeedsOtherCells is false if the cell knows of no move, and has never been unfenced, so that the
// shims would know if it had forgotten one.
func (e *Engine) HeedsOtherCells() bool { return len(e.homes.All()) > 0 || e.state.Incarnation > 0 }

// servesLoad is Serves, mostly with no search of the placement.
func (e *Engine) servesLoad(tenant *tenants.Load) Refusal {
	if tenant.IsNative && e.Halt() == "" && e.state.Waiting == nil && e.homes.Tenancy(tenant.Name) == nil {
		return Accepted
	}
	return e.Serves(tenant.Name)
}

// isNative reports whether the founding placement gives the tenant to this cell.
func (e *Engine) isNative(tenant string) bool {
	return e.homes.Founding() != nil && e.homes.Founding().Cell(tenant) == e.cell
}
