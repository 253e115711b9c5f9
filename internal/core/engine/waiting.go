package engine

import (
	"errors"
	"slices"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
)

// Package waiting says which tenants are still fenced. This file ends their replay.

var errWaitsInTotal = errors.New("in total ordering no tenant can wait while others are served, so every log is needed")

// WaitingIn returns nil unless some tenants of the cell wait for action logs. It may be kept, and must not be changed.
func WaitingIn(e *Engine) *wire.Waiting { return e.state.Waiting }

// ReplayedFence returns the cell's fence, or else that of the tenants that wait, or nil.
func ReplayedFence(e *Engine) *wire.Fence { return waiting.Fence(e.state) }

func (t liveTask) waits() bool {
	return t.engine.state.Waiting != nil && waiting.Waits(t.engine.state, t.tenantName())
}

// followWaiting takes the calls of the tenants that wait to nobody, and those of the others back to their instances.
func followWaiting(e *Engine) {
	if e.pool.FollowWaiting() {
		reroute(e)
	}
}

// endWait is liftFence for tenants that have waited. The cell's numbers were skipped as its own fence was lifted.
func endWait(e *Engine, lifted *wire.Fence) {
	before := e.state.Waiting.Tenants
	waiting.End(e.state, lifted.Waiting)
	followWaiting(e)
	endReplayOf(e, waiting.Both(before, waiting.Not(e.state.Waiting.GetTenants())))
}

// endReplayOf takes a call's absence from the logs for proof that those tenants never made it.
func endReplayOf(e *Engine, tenants *wire.TenantSet) {
	s := e.state
	e.endReplayedStays(tenants)
	for _, task := range slices.Collect(e.allTasks()) {
		if waiting.Has(tenants, task.tenantName()) {
			task.endReplay()
		}
	}
	var unplaced uint64
	for task := range e.allTasks() {
		if task.Position == 0 {
			unplaced++
		}
	}
	s.LastPosition = max(s.LastPosition+unplaced, s.LastAdmission) - unplaced
	s.LastAdmission = s.LastPosition + unplaced
	for _, queue := range e.queues.All() {
		if waiting.Has(tenants, queue.Tenant) {
			queue.BeforeFence = queue.Tail
		}
	}
	// The replay may have passed over anything older. Its resend must stay too old if the window is widened.
	e.records.PassOver()
	s.PassedOverMs = max(s.PassedOverMs, e.ages.ExpiredMS()+e.ages.SkewMS()+s.Settings.GetAheadMs())
}

// barsMove reports whether the tenant may neither leave nor come. A rest would take those that wait with it.
func barsMove(e *Engine, tenant string) bool {
	return waiting.Waits(e.state, tenant) || e.state.Waiting != nil && homes.IsRest(tenant) && e.homes.Owns(tenant)
}
