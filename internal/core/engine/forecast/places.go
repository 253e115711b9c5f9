package forecast

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/tenants"
)

// Tasks that wait for an instance keep their places in the cell. Each tenant has only its share of those, but an
// instance may have thousands of tenants, and a shim thousands of instances. So instances have shares too,
// by the same rule: none may hold more than is still free. All that are out of reach count as one.

// countStranded is for each tick. While their number is large and steady, it finds only once in a rota whom they hold up.
func (f *Forecaster) countStranded(rota Rota, countBehindDoubts func()) {
	before := *f.stranded
	*f.stranded = 0
	for in := range f.pool.Awake() {
		if f.pool.Strands(in) {
			*f.stranded += uint64(in.Unfinished)
		}
	}
	if isSteady := max(before, *f.stranded) <= min(before, *f.stranded)*9/8; isSteady && !rota.HasTurn(0) {
		return
	}
	*f.servedBytes = 0
	for in := range f.pool.Awake() {
		in.Health.StrandedNeeded, in.Health.StrandedPlanned, in.Health.NeededBehindDoubts = 0, 0, 0
	}
	if f.anyPeerIsStuck() {
		countBehindDoubts()
	}
	if *f.stranded == 0 {
		return
	}
	for tenant := range f.tenants.All() {
		f.countStrandedOf(tenant)
		f.countServed(tenant, likelyWeight(tenant))
	}
}

// anyPeerIsStuck reports whether an instance that is not its system's only one has a call in doubt, or one that it has voided.
// If none has, no task need be looked at.
func (f *Forecaster) anyPeerIsStuck() bool {
	for in := range f.pool.Awake() {
		if in.InDoubt+in.Repeated > 0 && in.Of.Serving > 1 {
			return true
		}
	}
	return false
}

func hasPeersAndDoubts(in *instances.Instance) bool { return in.InDoubt > 0 && in.Of.Serving > 1 }

// isStranded reports whether another instance keeps most of the tenant's tasks from calling this one.
func (f *Forecaster) isStranded(tenant *tenants.Load, in *instances.Instance) bool {
	return slices.ContainsFunc(tenant.Route, func(other *instances.Instance) bool {
		letsTasksBy := fewNeedIt(other) || f.parksFor(other)
		return other != in && !letsTasksBy && f.pool.Strands(other)
	})
}

func (f *Forecaster) countStrandedOf(tenant *tenants.Load) {
	for _, in := range tenant.Route {
		if needed, planned := tenant.Needed[in.Of.Index], tenant.Planned[in.Of.Index]; needed+planned > 0 && f.isStranded(tenant, in) {
			in.Health.StrandedNeeded += uint32(needed)
			in.Health.StrandedPlanned += uint32(planned)
		}
	}
}

// queueFor counts the instance's calls that a new task of the tenant may have to wait for. Those of
// stranded tenants are in nobody's way but each other's, since they all come at once when their outage ends.
func (f *Forecaster) queueFor(tenant *tenants.Load, in *instances.Instance) (needed, planned int) {
	h := in.Health
	if h.StrandedNeeded+h.StrandedPlanned+h.NeededBehindDoubts == 0 || f.isStranded(tenant, in) {
		return in.Needed, in.Planned
	}
	apart := h.StrandedNeeded
	if !slices.ContainsFunc(tenant.Route, func(other *instances.Instance) bool { return other != in && hasPeersAndDoubts(other) }) {
		apart += h.NeededBehindDoubts
	}
	return max(0, in.Needed-int(apart)), max(0, in.Planned-int(h.StrandedPlanned))
}

// hasItsShare is false for a system's only instance, which has nobody to leave room for.
func (f *Forecaster) hasItsShare(tenant *tenants.Load, in *instances.Instance) bool {
	if in.Of.Serving == 1 {
		return false
	}
	held, free := in.Unfinished, f.placesFor(tenant)-f.tenants.Tasks()
	needed, planned := f.queueFor(tenant, in)
	held -= in.Needed - needed + in.Planned - planned // Those count in the share of the instance that strands them.
	return held >= free || int(*f.stranded) >= free && f.pool.OutOfReach(in)
}

// CountBehindDoubt is for a needed call whose task is stuck at another instance. It is not counted as stranded too.
func (f *Forecaster) CountBehindDoubt(tenant *tenants.Load, in *instances.Instance) {
	if !f.isStranded(tenant, in) {
		in.Health.NeededBehindDoubts++
	}
}
