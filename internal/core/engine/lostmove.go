package engine

import (
	"fmt"
	"slices"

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

// recallHome takes a home from the first step of a replay.
func (e *Engine) recallHome(home *wire.Home) {
	tenant := e.tenancyOrFounding(home.Tenant)
	tenant.Home = withForgottenMove(tenant.Home, home.ForgottenMove)
	if CompareHomes(home, tenant.Home) <= 0 || home.Cell == "" {
		return
	}
	for _, left := range home.Departures {
		if left.Cell == e.cell && left.Version > tenant.Home.Arrived {
			tenant.Home = withForgottenMove(tenant.Home, left.Version)
		}
	}
	if home.Arrived > tenant.Home.Arrived || home.Cell != e.cell {
		e.discardTasks(home.Tenant)
		e.leaveParked(home.Tenant)
		if tenant.Move.GetFrom() == e.cell {
			tenant.Move, tenant.FrozenTick = nil, 0
		}
	}
	e.takeHome(tenant, home)
}

// await notes a home that names this cell, which lacks the records that came with it.
// The cell goes back to where it stood before that move, so that the copy can be repeated in full.
func await(tenant *wire.Tenancy, home *wire.Home) {
	if CompareHomes(home, tenant.Awaited) > 0 {
		tenant.Home = &wire.Home{Tenant: home.Tenant, Cell: home.From, Version: home.Arrived - 1, Arrived: tenant.Home.Arrived, ForgottenMove: tenant.Home.ForgottenMove}
		tenant.Awaited, tenant.Move, tenant.CopiedFrom = home, nil, ""
	}
}

// MoveInto returns the move that copies a tenant's records to its home once more, from that cell.
func MoveInto(home *wire.Home, from string) *wire.Move {
	return &wire.Move{Tenant: home.Tenant, Version: home.Version, From: from, To: home.Cell}
}

// takesInReplay reports whether a fenced cell takes the step. It must own the same tenants at
// every page. It takes an undo before its own replay has begun, since the source's replay waits for that.
func (e *Engine) takesInReplay(step *wire.MoveStep) bool {
	if e.state.Replay == nil {
		return step.GetUndo() != nil && e.state.Fence != nil && e.otherHalt() == ""
	}
	return e.Replaying() && e.state.Replay.Pages == 0 && (step.GetCopy().GetAgain() || step.GetLearn() != nil || step.GetUndo() != nil)
}

// holdBackArrivals follows a replay that left out the tenants which this cell has all the records
// of, and may have owned in the lost time. A receipt alone must not let it serve them.
func (e *Engine) holdBackArrivals(unasked []string) {
	for _, tenant := range e.state.Tenants {
		if move := tenant.Move; move.GetStage() == wire.Move_COPIED && (tenant.Awaited != nil || slices.Contains(unasked, move.From)) {
			tenant.Move = atStage(move, wire.Move_COPYING)
		}
	}
}

// fenceForLostMove follows the news that a tenant which this cell serves has left it, or a page
// for one that it awaits. That can be only if a fence was lifted without the other cell's word.
func (e *Engine) fenceForLostMove(home *wire.Home) {
	e.raiseFence(&wire.Testimony{Witness: fmt.Sprintf("the move of %s to cell %s", home.Tenant, home.Cell), Point: &wire.Point{Cell: e.cell}, Disputed: true})
}

// discardTasks forgets the tasks in flight of a tenant that has left. It left only after
// they had all ended or been parked, so their true records went with it, and they must not end again here.
func (e *Engine) discardTasks(tenant string) {
	for _, task := range slices.Collect(e.allTasks()) {
		if task.tenantName() == tenant {
			task.leaveCopyBehind()
			task.vacate()
			task.abandonCalls()
			e.remove(task)
		}
	}
	e.endDecided()
}

// leaveCopyBehind is for a task that is discarded after it has stored its changes. Should the tenant's
// new cell have lost it too, that cell gets those changes from here, and must not run it from the top.
// What became of its calls that are out is for the action logs to say.
func (t liveTask) leaveCopyBehind() {
	if t.HoldsClaims || t.Suspended {
		return
	}
	left := t.saved()
	if left.Resumed, left.Parked = 0, left.Result == ""; !left.Parked {
		left.EndedMs = t.engine.state.NowMs
	}
	for _, call := range left.Calls {
		if call.Stage == wire.Call_BOUND {
			call.Stage, call.Binding = wire.Call_NEEDED, nil
		}
	}
	t.engine.leaveBehind(left, programOf(t.engine.rules, left))
}
