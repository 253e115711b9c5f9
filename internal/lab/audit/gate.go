package audit

import (
	"cmp"
	"slices"
	"time"
)

const (
	notPrescribed  = "not_prescribed"
	courseComplete = "course_complete"
	tooSoon        = "too_soon"
)

// A gate is what one standing of an order's prescription means for it. That of an order with none is zero.
type gate struct {
	unprescribed, complete, tooSoon certainty
	early                           time.Duration
}

func (g gate) opens() bool { return max(g.unprescribed, g.complete, g.tooSoon) != yes }

// mayReject holds the checks to their order.
func (g gate) mayReject(reason string) bool {
	switch reason {
	case notPrescribed:
		return g.unprescribed != no
	case courseComplete:
		return g.unprescribed != yes && g.complete != no
	case tooSoon:
		return g.unprescribed != yes && g.complete != yes && g.tooSoon != no
	}
	return false
}

func (g gate) describe() string {
	switch yes {
	case g.unprescribed:
		return "does not cover it"
	case g.complete:
		return "has no dose left"
	}
	return "has had a dose too lately"
}

var noGate = []gate{{}}

// gatesOf returns one for each standing that the order may have met.
func (h *hospital) gatesOf(o *order, ids kin) (gates []gate) {
	if o.fields.Prescription == "" {
		return noGate
	}
	p := h.prescription(o.fields.Prescription)
	during, v := period{o.sentUS, min(o.endedUS, h.placedByUS(o))}, p.viewAt(o)
	for _, l := range p.livesBy(during.toUS) {
		standings := l.standings(during, nil)
		if v != nil && slices.ContainsFunc(standings, v.shows) {
			standings = slices.DeleteFunc(standings, func(s standing) bool { return !v.shows(s) })
		} else if v != nil && l.fromUS == 0 {
			h.found.add(Serial, "misplaced_change", "its prescription's changes claim places around it that real time rules out", o)
		}
		for _, s := range standings {
			if g := h.gateOf(l, o, s, ids, h.discharged(l, period{o.sentUS, o.endedUS})); !slices.Contains(gates, g) {
				gates = append(gates, g)
			}
		}
	}
	return gates
}

// viewAt returns the revision that held at the order's position, if the answers show it and the next. A new life counts them anew.
func (p *prescription) viewAt(o *order) *view {
	if !o.ranked() {
		return nil
	}
	comesBefore := func(v *view) bool {
		return cmp.Or(cmp.Compare(v.Moves, o.record.Moves), cmp.Compare(v.Position, o.record.Position)) < 0
	}
	var last, next *view
	for _, v := range p.views {
		switch {
		case v.Revision == 0, v.EndUS >= p.mayEndUS(0):
		case comesBefore(v) && (last == nil || v.Revision > last.Revision):
			last = v
		case !comesBefore(v) && (next == nil || v.Revision < next.Revision):
			next = v
		}
	}
	if last == nil || next == nil || next.Revision != last.Revision+1 {
		return nil
	}
	return last
}

func (h *hospital) gateOf(p *life, o *order, s standing, ids kin, discharged certainty) gate {
	terms := s.terms
	if terms == nil || s.status != active || ids[terms.Patient] == no || !sameDrug(terms.Drug, o.fields.Drug) || terms.Quantity < o.fields.Quantity {
		return gate{unprescribed: yes}
	}
	g := gate{early: time.Duration(terms.EarlyS) * time.Second}
	startUS := parseTime(terms.Start).Add(time.Microsecond - 1).UnixMicro()
	g.unprescribed = max(yes-o.admitted.liesIn(period{startUS, parseTime(terms.End).UnixMicro()}), yes-ids[terms.Patient], discharged)

	gapUS := int64(terms.EveryS-terms.EarlyS) * 1e6
	var released [yes + 1]int
	for _, dose := range p.doses {
		if dose == o {
			continue
		}
		counts, from := min(precedes(dose, o), p.counts(dose), dose.remains(before(o))), dose.countsFrom()
		released[counts]++
		if apart := (period{o.admitted.fromUS - from.toUS, o.admitted.toUS - from.fromUS}); gapUS > 0 {
			counts = max(counts, min(p.counts(dose), h.keepsItsTime(dose, o)))
			g.tooSoon = max(g.tooSoon, min(counts, apart.liesIn(period{1 - gapUS, gapUS - 1}), yes-o.waives(tooSoon)))
		}
	}
	if terms.MaxDoses > 0 {
		g.complete = period{int64(released[yes]), int64(released[yes] + released[maybe])}.liesIn(period{int64(terms.MaxDoses), never})
	}
	return g
}

// liesIn says whether the moment that a period holds is in another.
func (p period) liesIn(other period) certainty {
	switch {
	case other.holds(p.fromUS) && other.holds(p.toUS):
		return yes
	case p.toUS < other.fromUS || p.fromUS > other.toUS:
		return no
	}
	return maybe
}

// accepts says whether an earlier dose of the order's prescription overrode an interaction with that drug.
func (h *hospital) accepts(o *order, drug string) (accepted certainty) {
	if o.fields.Prescription == "" {
		return no
	}
	p := h.prescription(o.fields.Prescription)
	for _, dose := range p.doses {
		counts := precedes(dose, o)
		if p.mayEndUS(dose.sentUS) < o.endedUS {
			counts = min(counts, maybe)
		}
		for first := dose.first; first != nil && dose != o; first = first.first {
			if first.endedUS == never {
				accepted = max(accepted, min(maybe, counts))
			} else if facts := first.record.Rejection; first.record.Reason == interaction && facts != nil && sameDrug(facts.Drug, drug) {
				accepted = max(accepted, counts)
			}
		}
	}
	return accepted
}
