package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Tasks that wait for an instance keep their places in the cell. Each tenant has only its share of those, but an
// instance may have thousands of tenants, and a shim thousands of instances. So instances have shares too,
// by the same rule: none may hold more than is still free. All that are out of reach count as one.

// countStranded is for each tick.
func (e *Engine) countStranded() {
	e.state.Stranded, e.state.ServedBytes = 0, 0
	for in := range e.awakeInstances() {
		in.Health.StrandedNeeded, in.Health.StrandedPlanned, in.Health.NeededBehindDoubts = 0, 0, 0
		if e.strands(in) {
			e.state.Stranded += uint64(in.Unfinished)
		}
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
	for task := range e.allTasks() {
		if e.state.NowMs < task.AdmittedMs+tickMS*int64(e.state.Settings.GetCallTicks()) {
			return
		}
		for i := range task.callCount() {
			call := task.call(i)
			if call.Stage == wire.Call_NEEDED && call.waitsOnDoubtElsewhere() && !e.isStranded(task.tenant(), call.instance()) {
				call.instance().Health.NeededBehindDoubts++
			}
		}
	}
}

func (c call) waitsOnDoubtElsewhere() bool {
	for i := range c.spec.index {
		other := c.task.call(i)
		isStuck := other.inDoubt() || other.Voids > 0 || other.claim != 0 && c.task.engine.lanes.Unsure(other.lane()) > 0
		if other.unfinished() && isStuck && other.instance().system.serving > 1 {
			return true
		}
	}
	return false
}

// strands reports whether the instance holds up tasks of its tenants, while other tenants have another.
func (e *Engine) strands(in *instance) bool {
	return in.Unfinished > 0 && in.system.serving > 1 && e.outOfReach(in)
}

// isStranded reports whether another instance keeps most of the tenant's tasks from calling this one.
func (e *Engine) isStranded(tenant *tenantLoad, in *instance) bool {
	return slices.ContainsFunc(tenant.route, func(other *instance) bool {
		letsTasksBy := other.fewNeedIt() || e.parksFor(other)
		return other != in && !letsTasksBy && e.strands(other)
	})
}

func (e *Engine) countStrandedOf(tenant *tenantLoad) {
	for _, in := range tenant.route {
		if needed, planned := tenant.needed[in.system.index], tenant.planned[in.system.index]; needed+planned > 0 && e.isStranded(tenant, in) {
			in.Health.StrandedNeeded += uint32(needed)
			in.Health.StrandedPlanned += uint32(planned)
		}
	}
}

// queueFor counts the instance's calls that a new task of the tenant may have to wait for. Those of
// stranded tenants are in nobody's way but each other's, since they all come at once when their outage ends.
func (e *Engine) queueFor(tenant *tenantLoad, in *instance) (needed, planned int) {
	h := in.Health
	if h.StrandedNeeded+h.StrandedPlanned+h.NeededBehindDoubts == 0 || e.isStranded(tenant, in) {
		return in.Needed, in.Planned
	}
	apart := h.StrandedNeeded
	if !slices.ContainsFunc(tenant.route, func(other *instance) bool { return other != in && other.InDoubt > 0 && other.system.serving > 1 }) {
		apart += h.NeededBehindDoubts
	}
	return max(0, in.Needed-int(apart)), max(0, in.Planned-int(h.StrandedPlanned))
}

// hasItsShare is false for a system's only instance, which has nobody to leave room for.
func (e *Engine) hasItsShare(tenant *tenantLoad, in *instance) bool {
	if in.system.serving == 1 {
		return false
	}
	held, free := in.Unfinished, e.placesFor(tenant)-e.InFlight()
	needed, planned := e.queueFor(tenant, in)
	held -= in.Needed - needed + in.Planned - planned // Those count in the share of the instance that strands them.
	return held >= free || int(e.state.Stranded) >= free && e.outOfReach(in)
}
