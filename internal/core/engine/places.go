package engine

// Tasks that wait for an instance keep their places in the cell. Each tenant has only its share of those, but an
// instance may have thousands of tenants, and a shim thousands of instances. So instances have shares too,
// by the same rule: none may hold more than is still free. All that are out of reach count as one.

// countStranded is for each tick.
func (e *Engine) countStranded() {
	e.state.Stranded = 0
	for in := range e.awakeInstances() {
		if in.Unfinished > 0 && in.system.serving > 1 && e.outOfReach(in) {
			e.state.Stranded += uint64(in.Unfinished)
		}
	}
}

// hasItsShare is false for a system's only instance, which has nobody to leave room for.
func (e *Engine) hasItsShare(in *instance) bool {
	if in.system.serving == 1 {
		return false
	}
	free := int(e.state.Settings.GetMaxInFlight()) - e.InFlight()
	return in.Unfinished >= free || int(e.state.Stranded) >= free && e.outOfReach(in)
}
