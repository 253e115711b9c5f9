package homes

import "larchfield.example/unidose/internal/core/wire"

// A tenant moves in these steps, each a command in one cell's log:
//
//	source       offer ........... freeze, drain ........ hand over
//	destination         copy, copy ............... copy the last .......... learn
//
// The source alone decides a move's fate, by giving the tenant's home the move's
// version: with the destination's name if it hands over, and with its own if the
// move is undone. Every later step of that move is then out of date.
//
// Each step reports false, and moves nothing, if the move is not at the stage for it.

// Work is all that a move needs of the rest of the cell. No order passes through it.
type Work interface {
	// InFlight and InDoubt count the tenant's tasks.
	InFlight(tenant string) int
	InDoubt(tenant string) uint64
	// Place gives each of them a position, and returns the cell's last.
	Place(tenant string) (lastPosition uint64)
	// Listed follows the first Keep of a tenant that began in this cell.
	Listed(native *wire.Tenancy)
	// Left and Arrived follow a hand-over and a receipt.
	Left(tenant string)
	Arrived(home *wire.Home)
	// Discard drops the tasks of a tenant that left in a time which the cell has forgotten.
	Discard(tenant string)
	// Fence follows the news that a tenant which this cell serves has left it.
	Fence(home *wire.Home)
}

// maxFrozenTicks is how long a tenant is held for a mover that may have died.
const maxFrozenTicks = 50

// SameMove overlooks the stages.
func SameMove(a, b *wire.Move) bool {
	return a != nil && b != nil && a.Version == b.Version && a.From == b.From && a.To == b.To
}

// AtStage returns a copy of the move.
func AtStage(move *wire.Move, stage wire.Move_Stage) *wire.Move {
	return &wire.Move{Tenant: move.Tenant, Version: move.Version, From: move.From, To: move.To, ShortensRetention: move.ShortensRetention, PlanUs: move.PlanUs, Stage: stage}
}

// outgoing returns the move's tenant if this cell is its source, and it is neither
// done nor undone.
func (h *Homes) outgoing(move *wire.Move) *wire.Tenancy {
	if tenant := h.own(move.GetTenant()); SameMove(tenant.GetMove(), move) && move.From == h.cell {
		return tenant
	}
	return nil
}

// Offer begins a move, at its source.
func (h *Homes) Offer(move *wire.Move) bool {
	if h.outgoing(move) != nil {
		return true
	}
	tenant := h.TenancyOrFounding(move.GetTenant())
	if tenant.Home.Cell != h.cell || tenant.Move != nil || move.GetVersion() != tenant.Home.Version+1 ||
		move.From != h.cell || move.To == h.cell || move.To == "" {
		return false
	}
	if last := LastPlanUS(h.cell, h.tenants); move.PlanUs != 0 && move.PlanUs != last && move.AfterPlanUs < last {
		return false // Two balancers that each moved half of the load would move it all.
	}
	tenant.Move = AtStage(move, wire.Move_OFFERED)
	h.Keep(tenant)
	return true
}

// LastPlanUS names the latest plan of a balancer that is moving, or has moved, one of those tenants out of the cell.
func LastPlanUS(cell string, tenants []*wire.Tenancy) (us int64) {
	for _, tenant := range tenants {
		if tenant.Move.GetFrom() == cell {
			us = max(us, tenant.Move.PlanUs)
		}
		if tenant.Home.From == cell {
			us = max(us, tenant.Home.PlanUs)
		}
	}
	return us
}

// Freeze stops the tenant's admissions.
func (h *Homes) Freeze(move *wire.Move, tick uint64) bool {
	tenant := h.outgoing(move)
	switch {
	case tenant == nil:
		return false
	case tenant.Move.Stage == wire.Move_FROZEN:
	case h.work.InDoubt(move.Tenant) > 0:
		return false // It would not drain.
	default:
		tenant.Move, tenant.FrozenTick = AtStage(tenant.Move, wire.Move_FROZEN), tick
	}
	return true
}

// Drained reports whether the tenant's records in this cell are all there will be.
func (h *Homes) Drained(tenant string) bool {
	return h.Stage(tenant) == wire.Move_FROZEN && h.work.InFlight(tenant) == 0
}

// HandOver gives the tenant to the destination.
func (h *Homes) HandOver(move *wire.Move) bool {
	tenant := h.outgoing(move)
	if tenant == nil || move.Stage != wire.Move_COPIED || !h.Drained(move.Tenant) {
		return false
	}
	h.endMove(tenant, move.To)
	h.work.Left(move.Tenant)
	return true
}

// Undo may come to the destination too, if the source has been restored and has forgotten the move.
// Should the move prove to have been handed over after all, its records are copied again.
func (h *Homes) Undo(move *wire.Move) bool {
	tenant := h.own(move.GetTenant())
	if !SameMove(tenant.GetMove(), move) || tenant.Awaited != nil {
		return false
	}
	h.endMove(tenant, move.From)
	return true
}

// UndoIfFrozen follows a change that the move's last page may lack.
func (h *Homes) UndoIfFrozen(tenant string) {
	if h.Stage(tenant) == wire.Move_FROZEN {
		h.endMove(h.Tenancy(tenant), h.cell)
	}
}

// Thaw undoes the moves that have held their tenants too long.
func (h *Homes) Thaw(tick uint64) {
	for _, tenant := range h.tenants {
		if tenant.Move.GetStage() == wire.Move_FROZEN && tick >= tenant.FrozenTick+maxFrozenTicks {
			h.endMove(tenant, h.cell)
		}
	}
}

func (h *Homes) endMove(tenant *wire.Tenancy, owner string) {
	h.rehome(tenant, After(tenant.Home, tenant.Move, owner))
	tenant.Move, tenant.FrozenTick = nil, 0
}

// rehome raises a tenant's count of moves, by which its serial order goes first. So each of its
// tasks must have a position by now, and a read that still waits must come after them all.
func (h *Homes) rehome(tenant *wire.Tenancy, home *wire.Home) {
	tenant.SincePosition = h.work.Place(home.Tenant)
	tenant.Home = WithForgottenMove(home, tenant.Home.ForgottenMove)
	h.noteStay(tenant)
}

// Learn takes the news of how a move has ended.
func (h *Homes) Learn(home *wire.Home) bool {
	if home.GetFollows() != "" {
		return true // If it were kept, it would stay behind when its rest moved.
	}
	tenant := h.TenancyOrFounding(home.GetTenant())
	tenant.Home = WithForgottenMove(tenant.Home, home.GetForgottenMove())
	switch order := Compare(home, tenant.Home); {
	case order < 0, order == 0 && home.GetCell() == tenant.Home.Cell:
		return true
	case order == 0, home.Cell == "":
		return false
	case tenant.Home.Cell == h.cell && home.Arrived > tenant.Home.Arrived:
		h.work.Fence(home)
		return false
	case tenant.Home.Cell == h.cell && home.Cell != h.cell:
		return false // It can't have left without arriving somewhere.
	}
	return h.Take(tenant, home)
}

// Take takes a home that is later than the tenant's.
func (h *Homes) Take(tenant *wire.Tenancy, home *wire.Home) bool {
	stayed := tenant.Home.Cell == h.cell && home.Arrived == tenant.Home.Arrived
	switch {
	case home.Cell != h.cell, stayed:
	case tenant.Move.GetStage() == wire.Move_COPIED && tenant.Move.Version == home.Version:
		if tenant.SecondSet = tenant.CopiesToSecondSet; home.Version > tenant.Awaited.GetVersion() {
			tenant.Received = home.Version
		}
		tenant.SkippedMoves = 0
		h.work.Arrived(home)
	case home.Arrived == 0 || home.From == "" || home.From == h.cell:
		return false
	default:
		await(tenant, home)
		h.Keep(tenant)
		return true
	}
	if Compare(home, tenant.Awaited) >= 0 {
		tenant.Awaited = nil
	}
	if h.rehome(tenant, home); tenant.Move.GetVersion() <= home.Version {
		tenant.Move, tenant.FrozenTick = nil, 0
	}
	h.Keep(tenant)
	return true
}
