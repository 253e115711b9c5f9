package engine

import (
	"strings"

	"larchfield.example/unidose/internal/core/engine/outbound"
)

// An instance that is away takes one call at a time, and the oldest task would always get that place. So a tenant
// whose call it has refused or left unanswered comes a tick later, and that call's ward a tick later still.

// ward is the call's tenant, and what its lane's name has before the first slash.
func (c call) ward() string {
	if c.claim == 0 {
		return c.task.tenantName() + " "
	}
	part, _, _ := strings.Cut(c.task.engine.lanes.NameOf(c.lane()).Key, "/")
	return c.task.tenantName() + " " + part
}

// leavePlaceToOthers comes before a call goes into doubt.
func (c call) leavePlaceToOthers() {
	e, in := c.task.engine, c.instance()
	if c.counted.State == outbound.Probing && !e.restsWhole(in) {
		in.breaker.Refuse(c.task.tenantName(), e.state.Ticks, e.state.Ticks)
		in.breaker.Refuse(c.ward(), e.state.Ticks, e.state.Ticks)
		e.offerPlace(in)
	}
}

// offerPlace is for each moment at which the place may have come free.
func (e *Engine) offerPlace(in *instance) {
	if in.breaker.OnProbation() && in.Needed+in.Planned > 0 {
		in.breaker.HoldRefused(e.state.Ticks + 2)
	}
}

// awaitsOthersTurn reports whether the call is held for that.
func (c call) awaitsOthersTurn() bool {
	b, now := c.instance().breaker, c.task.engine.state.Ticks
	return b.HoldsRefused(now) && (b.Refuses(c.ward()) || b.HoldsRefused(now+1) && b.Refuses(c.task.tenantName()))
}

// isTenantResting is for a call that its system has turned away.
func (c call) isTenantResting() bool {
	return c.instance().breaker.Rests(c.task.tenantName(), c.task.engine.state.Ticks)
}

// restsWhole reports whether an error leaves the instance alone for a moment, and not only for that call's
// tenant. One whose calls are deferred needs that moment to park their tasks.
func (e *Engine) restsWhole(in *instance) bool { return e.mayDefer(in.system) }
