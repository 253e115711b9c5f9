package engine

import (
	"strings"

	"larchfield.example/unidose/internal/core/engine/outbound"
)

// An instance that is away takes one call at a time, and the oldest task would always get that place. So a call comes
// a tick later for each call of its tenant that the instance has refused or left unanswered, and for each of its group of lanes.

// laneGroup names the call's tenant, and what its lane's name has before the first slash. No tenant has such a name.
func (c call) laneGroup() string {
	if c.claim == 0 {
		return c.task.tenantName() + " "
	}
	group, _, _ := strings.Cut(c.task.engine.lanes.NameOf(c.lane()).Key, "/")
	return c.task.tenantName() + " " + group
}

// leavePlaceToOthers comes before a call goes into doubt. An instance whose calls are
// deferred spaces its probes itself, and parks the tasks that wait.
func (c call) leavePlaceToOthers() {
	e, in := c.task.engine, c.instance()
	if c.counted.State != outbound.Probing || e.pool.MayDefer(in.Of) {
		return
	}
	in.Breaker.Refuse(c.task.tenantName(), e.state.Ticks)
	in.Breaker.Refuse(c.laneGroup(), e.state.Ticks)
	e.pool.OfferPlace(in)
}

// awaitsOthersTurn reports whether the call is held for that.
func (c call) awaitsOthersTurn() bool {
	b, now := c.instance().Breaker, c.task.engine.state.Ticks
	if !b.IsOffering(now) {
		return false
	}
	return b.KeepsPlaceFrom(b.Refusals(c.task.tenantName())+b.Refusals(c.laneGroup()), now)
}

// isTenantResting is for a call that its system has turned away.
func (c call) isTenantResting() bool {
	return c.instance().Breaker.Rests(c.task.tenantName(), c.task.engine.state.Ticks)
}
