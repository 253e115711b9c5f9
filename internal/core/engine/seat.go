package engine

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine/seats"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
)

// If both ends of a move are restored, the tenant's tasks since then are all replayed in its old cell. They take
// new positions there, and the engine goes by those. But each record still shows the seat in its calls' ids, which
// its clients saw. Seats are in serial order only together with the count of moves, so the replay counts those again.

// SeatOf returns the cell and the position that a record shows.
func SeatOf(task *wire.Task) (cell string, position uint64) {
	if task.RanAt != nil {
		return task.RanAt.Cell, task.RanAt.Position
	}
	return task.Cell, task.Position
}

// placeAt gives a replayed task that position, unless it has one. That may be another cell's, or
// have been passed, or given out again by a cell that served before it was fenced. It then gets the next.
func (t liveTask) placeAt(cell string, position uint64) {
	if t.Position != 0 {
		return
	}
	e := t.engine
	logged := &wire.Seat{Cell: cell, Position: position}
	if cell != e.cell {
		position = 0
	}
	last := e.homes.Tenancy(t.tenantName()).GetReplayedTo()
	if last == nil && t.waits() && position > e.state.WaitingFence.Position && e.chart().Reclaim(position) {
		t.Position = position // Its tenant has had no task since, so it is still in turn there.
	} else {
		if last != nil || !e.chart().IsKeptFor(t.tenantName(), t.id(), position) {
			e.state.LastPosition = max(e.state.LastPosition+1, position)
			position = e.state.LastPosition
		}
		t.Position = position
		e.followTo(t.tenantName(), t.keepSeat(logged, last != nil))
	}
	if t.Moves = e.Moves(t.tenantName()); t.waits() {
		t.Moves -= e.homes.SkippedMoves(t.tenantName()) // It ran before the cell's fence was lifted.
	}
}

func (e *Engine) chart() seats.Chart {
	if e.state.Seating == nil {
		e.state.Seating = &wire.Seating{}
	}
	chart := seats.Chart{Seating: e.state.Seating, Fenced: e.state.LastPosition, NowMS: e.state.NowMs}
	if e.state.Fence != nil {
		chart.Fenced = e.state.Fence.Position
	}
	return chart
}

// vacate is for a task that is discarded. Its tenant may have come back since, and the task is then replayed.
func (t liveTask) vacate() {
	if t.Position != 0 && t.HoldsClaims {
		t.engine.chart().Vacate(strings.Clone(t.tenantName()), strings.Clone(t.id()), t.Position)
	}
}

// keepSeat returns the one that the task is to show, which is the logged one unless another task may show that.
func (t liveTask) keepSeat(logged *wire.Seat, hasReturned bool) *wire.Seat {
	e, chart := t.engine, t.engine.chart()
	if logged.Cell == e.cell {
		if logged.Position != t.Position && !chart.IsFree(t.tenantName(), t.id(), logged.Position, hasReturned) {
			chart.Push(t.Position)
			return &wire.Seat{Cell: e.cell, Position: t.Position}
		}
		if chart.Show(logged.Position); logged.Position == t.Position {
			return logged
		}
	}
	t.ownRare().RanAt = logged
	return logged
}

// followTo counts a move of the tenant, unless its next task's seat comes after the last one's as it is.
// The move has no other effect, like one that was undone.
func (e *Engine) followTo(name string, seat *wire.Seat) {
	last := e.homes.Tenancy(name).GetReplayedTo()
	isOutOfTurn := last == nil && (e.chart().WasPassedOver(seat.Position) || waiting.Waits(e.state, name))
	if seat.Cell != cmp.Or(last.GetCell(), e.cell) || seat.Position < last.GetPosition() || isOutOfTurn {
		tenant := e.homes.TenancyOrFounding(name)
		home := proto.CloneOf(tenant.Home)
		home.Version++
		e.homes.Take(tenant, home)
	} else if last == nil {
		return
	}
	e.homes.Tenancy(name).ReplayedTo = seat
}

// endReplayedStays puts whatever this cell does next after all that it has replayed.
func (e *Engine) endReplayedStays(tenants *wire.TenantSet) {
	for _, tenant := range e.homes.All() {
		if !waiting.Has(tenants, tenant.Home.Tenant) {
			continue
		}
		if tenant.ReplayedTo != nil && tenant.Home.Cell == e.cell {
			e.followTo(tenant.Home.Tenant, &wire.Seat{Cell: e.cell, Position: e.state.LastPosition})
		}
		tenant.ReplayedTo, tenant.Orphaned = nil, false
	}
	e.chart().End(e.state.LastPosition)
}
