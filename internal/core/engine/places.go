package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/wire"
)

// Tasks that wait for an instance keep their places in the cell. Each tenant has only its share of those, but an
// instance may have thousands of tenants, and a shim thousands of instances. So instances have shares too,
// by the same rule: none may hold more than is still free. All that are out of reach count as one.

// countStranded is for each tick. While their number is large and steady, it finds only once in a rota whom they hold up.
func (e *Engine) countStranded(rota rota) {
	before := e.state.Stranded
	e.state.Stranded = 0
	for in := range e.pool.Awake() {
		if e.pool.Strands(in) {
			e.state.Stranded += uint64(in.Unfinished)
		}
	}
	if isSteady := max(before, e.state.Stranded) <= min(before, e.state.Stranded)*9/8; isSteady && !rota.hasTurn(0) {
		return
	}
	e.state.ServedBytes = 0
	for in := range e.pool.Awake() {
		in.Health.StrandedNeeded, in.Health.StrandedPlanned, in.Health.NeededBehindDoubts = 0, 0, 0
	}
	e.countBehindDoubts()
	if e.state.Stranded == 0 {
		return
	}
	for _, slot := range e.tenants.all {
		tenant := e.tenants.loads.At(slot)
		e.countStrandedOf(tenant)
		e.countServed(tenant, tenant.likelyWeight())
	}
}

// countBehindDoubts looks only at the tasks that are older than a call's time, and that are not counted as stranded.
func (e *Engine) countBehindDoubts() {
	if !e.anyPeerIsStuck() {
		return
	}
	for task := range e.allTasks() {
		if e.state.NowMs < task.AdmittedMs+tickMS*int64(e.state.Settings.GetCallTicks()) {
			return
		}
		for i := range task.callCount() {
			call := task.call(i)
			if call.waitsOnDoubtElsewhere() && !e.isStranded(task.tenant(), call.instance()) {
				call.instance().Health.NeededBehindDoubts++
			}
		}
	}
}

// anyPeerIsStuck reports whether an instance that is not its system's only one has a call in doubt, or one that it has voided.
// If none has, no task need be looked at.
func (e *Engine) anyPeerIsStuck() bool {
	for in := range e.pool.Awake() {
		if in.InDoubt+in.Repeated > 0 && in.Of.Serving > 1 {
			return true
		}
	}
	return false
}

func hasPeersAndDoubts(in *instances.Instance) bool { return in.InDoubt > 0 && in.Of.Serving > 1 }

func (c call) waitsOnDoubtElsewhere() bool {
	if c.Stage != wire.Call_NEEDED {
		return false
	}
	for i := range c.spec.index {
		if other := c.task.call(i); other.instance().Of.Serving > 1 && other.isStuck() {
			return true
		}
	}
	return false
}

// isStuck reports whether the call is in doubt, is behind a doubt, or has had to be made again.
func (c call) isStuck() bool {
	if !c.unfinished() {
		return false
	}
	if c.inDoubt() || c.Voids > 0 {
		return true
	}
	return c.claim != 0 && c.task.engine.lanes.Unsure(c.lane()) > 0
}

// isStranded reports whether another instance keeps most of the tenant's tasks from calling this one.
func (e *Engine) isStranded(tenant *tenantLoad, in *instances.Instance) bool {
	return slices.ContainsFunc(tenant.route, func(other *instances.Instance) bool {
		letsTasksBy := fewNeedIt(other) || e.parksFor(other)
		return other != in && !letsTasksBy && e.pool.Strands(other)
	})
}

func (e *Engine) countStrandedOf(tenant *tenantLoad) {
	for _, in := range tenant.route {
		if needed, planned := tenant.needed[in.Of.Index], tenant.planned[in.Of.Index]; needed+planned > 0 && e.isStranded(tenant, in) {
			in.Health.StrandedNeeded += uint32(needed)
			in.Health.StrandedPlanned += uint32(planned)
		}
	}
}

// queueFor counts the instance's calls that a new task of the tenant may have to wait for. Those of
// stranded tenants are in nobody's way but each other's, since they all come at once when their outage ends.
func (e *Engine) queueFor(tenant *tenantLoad, in *instances.Instance) (needed, planned int) {
	h := in.Health
	if h.StrandedNeeded+h.StrandedPlanned+h.NeededBehindDoubts == 0 || e.isStranded(tenant, in) {
		return in.Needed, in.Planned
	}
	apart := h.StrandedNeeded
	if !slices.ContainsFunc(tenant.route, func(other *instances.Instance) bool { return other != in && hasPeersAndDoubts(other) }) {
		apart += h.NeededBehindDoubts
	}
	return max(0, in.Needed-int(apart)), max(0, in.Planned-int(h.StrandedPlanned))
}

// hasItsShare is false for a system's only instance, which has nobody to leave room for.
func (e *Engine) hasItsShare(tenant *tenantLoad, in *instances.Instance) bool {
	if in.Of.Serving == 1 {
		return false
	}
	held, free := in.Unfinished, e.placesFor(tenant)-e.InFlight()
	needed, planned := e.queueFor(tenant, in)
	held -= in.Needed - needed + in.Planned - planned // Those count in the share of the instance that strands them.
	return held >= free || int(e.state.Stranded) >= free && e.pool.OutOfReach(in)
}
