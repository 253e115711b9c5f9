package audit

import "slices"

// spares is true of the end of an outpatient's visit, for terms that name another.
func (d discharge) spares(m *message) bool {
	return d.Outpatient && !d.Died && m.Visit != "" && m.Visit != d.Visit
}

func (m *message) isStoppedBy(d discharge) certainty {
	hadStarted, wasWritten := parseTime(m.Start).UnixMicro() < d.atUS, m.asOf.UnixMicro() < d.atUS
	endsWithIt := d.Died || m.Visit == d.Visit
	return certainly(!d.spares(m) && (hadStarted || wasWritten && endsWithIt))
}

// cancels says of a discharge whether it cancels the order, if that still waits. One that spares any terms may have found only those.
func (h *hospital) cancels(o *order) func(discharge) certainty {
	datedUS := parseTime(o.fields.OrderedAt).UnixMicro()
	return func(d discharge) certainty {
		if d.atUS <= datedUS {
			return no
		}
		if o.fields.Prescription == "" || !d.Outpatient {
			return yes
		}
		lives := h.prescription(o.fields.Prescription).lives
		terms := slices.DeleteFunc(slices.Clone(lives[0].messages), func(m *message) bool { return m.Status != "" })
		switch {
		case !slices.ContainsFunc(terms, d.spares):
			return yes
		case len(lives) > 1, slices.ContainsFunc(terms, func(m *message) bool { return !d.spares(m) }):
			return maybe
		case slices.ContainsFunc(terms, func(m *message) bool { return m.doneUS < max(o.sentUS, d.sentUS) }):
			return no
		}
		return maybe
	}
}
