package engine

import "larchfield.example/unidose/internal/core/engine/planning"

// takeFirstAgreed gives its leader's text to a cell that was founded or converted without one.
func (e *Engine) takeFirstAgreed(text string) {
	if text != "" && e.state.Settings != nil && e.state.Settings.Agreed == "" {
		e.state.Settings = e.state.Settings.WithAgreed(text)
	}
}

// checkReading is for a new task. An override's request was read when its first was admitted.
func (e *Engine) checkReading(key taskKey, program Program, plan *planning.Plan) Refusal {
	switch _, isOverride := FirstOf(key.id); {
	case isOverride, plan.ReadBy == 0:
		return Accepted
	case e.agreed.IsMisread(plan.ReadBy):
		return Misread
	case e.ages.IsFromBeforeAChange(plan.DatedNS) && len(e.nameEntry(key.tenant, key.id).Bearers) > 0,
		len(program.Numbers()) > 0 && e.twins(key.tenant, program.Particulars).Find(key.id, program.Numbers()) != nil:
		return Renamed
	}
	return Accepted
}

// Terms returns the cell's. That is known itself, if it is still true.
func (e *Engine) Terms(known *Terms) *Terms { return e.agreed.Terms(known) }
