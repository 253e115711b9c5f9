package homes

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
)

// A cell that is restored may have forgotten moves. The other cells remember them, so the
// first step of its replay brings the homes that they know.
//
//   - If a tenant left in the lost time, the cell lets go of it.
//   - If one arrived, the cell awaits it, and answers Moving until its records have been
//     copied again from a cell that had it before. That is done only in a replay, before its
//     first page, so that the tenant's lines are replayed too.
//
// One that left and came back is let go of, and then awaited.

// Recall takes a home from the first step of a replay.
func (h *Homes) Recall(home *wire.Home) {
	tenant := h.TenancyOrFounding(home.Tenant)
	tenant.Home = WithForgottenMove(tenant.Home, home.ForgottenMove)
	if home.ForgottenMove > 0 {
		h.Keep(tenant)
	}
	if Compare(home, tenant.Home) <= 0 || home.Cell == "" {
		return
	}
	for _, left := range home.Departures {
		if left.Cell == h.cell && left.Version > tenant.Home.Arrived {
			tenant.Home = WithForgottenMove(tenant.Home, left.Version)
		}
	}
	if home.Arrived > tenant.Home.Arrived || home.Cell != h.cell {
		h.work.Discard(home.Tenant)
		if tenant.Move.GetFrom() == h.cell {
			tenant.Move, tenant.FrozenTick = nil, 0
		}
	}
	h.Take(tenant, home)
}

// await notes a home that names this cell, which lacks the records that came with it.
// The cell goes back to where it stood before that move, so that the copy can be repeated in full.
func await(tenant *wire.Tenancy, home *wire.Home) {
	if Compare(home, tenant.Awaited) > 0 {
		tenant.Home = &wire.Home{Tenant: home.Tenant, Cell: home.From, Version: home.Arrived - 1, Arrived: tenant.Home.Arrived, ForgottenMove: tenant.Home.ForgottenMove}
		tenant.Awaited, tenant.Move, tenant.CopiedFrom = home, nil, ""
	}
}

// MoveInto returns the move that copies a tenant's records to its home once more, from that cell.
func MoveInto(home *wire.Home, from string) *wire.Move {
	return &wire.Move{Tenant: home.Tenant, Version: home.Version, From: from, To: home.Cell}
}

// HoldBackArrivals follows a replay that left out the tenants which this cell has all the records
// of, and may have owned in the lost time. A receipt alone must not let it serve them.
func (h *Homes) HoldBackArrivals(unasked []string) {
	for _, tenant := range h.tenants {
		if move := tenant.Move; move.GetStage() == wire.Move_COPIED && (tenant.Awaited != nil || slices.Contains(unasked, move.From)) {
			tenant.Move = AtStage(move, wire.Move_COPYING)
		}
	}
}

// SkipMoves follows a replay, once every task has its position. A stay in which no task acted, or a move
// that was undone, may have left no trace. So each count of a tenant that the cell owns jumps to the time, which
// no lost history can have passed: a move takes over a millisecond. A fixed step would not do, since
// one backup may be restored twice. To the other cells this is a move that was undone, so a hand-over still outranks it.
func (h *Homes) SkipMoves(nowMS int64, lastPosition uint64) {
	skip := func(version uint64) uint64 { return max(version+1, uint64(nowMS)) }
	before := h.Unmoved.GetVersion()
	h.Unmoved = &wire.Unmoved{Version: skip(before), SincePosition: lastPosition, SkippedMoves: skip(before) - before}
	for _, tenant := range h.tenants {
		if tenant.Home.Cell == h.cell {
			tenant.Home, tenant.SkippedMoves = proto.CloneOf(tenant.Home), skip(tenant.Home.Version)-tenant.Home.Version
			tenant.Home.Version, tenant.SincePosition = skip(tenant.Home.Version), lastPosition
			tenant.Move, tenant.FrozenTick = nil, 0
		}
	}
}

// SkippedMoves returns by how much the last SkipMoves raised the count of a tenant that has stayed since.
func (h *Homes) SkippedMoves(name string) uint64 { return h.TenancyOrFounding(name).SkippedMoves }

// MayOwn is also true of a tenant whose records are on their way here.
func (h *Homes) MayOwn(name string) bool {
	known := h.Tenancy(name)
	return h.Owns(name) || known.GetAwaited() != nil || known.GetMove().GetTo() == h.cell
}
