package audit

import (
	"fmt"
	"maps"
	"slices"
)

const (
	notOnFormulary = "not_on_formulary"
	interaction    = "interaction"
	doseLimit      = "dose_limit"
	outOfStock     = "out_of_stock"
)

// past is what the doses before an order mean for it. It is exact unless one of
// them belongs to an order that was never answered and cannot be placed.
type past struct {
	interacts   certainty
	least, most int      // daily_total
	orders      []*order // whose doses count, or may
	// These say which checks the order passes over.
	waivesInteraction, waivesLimit certainty
	gate
}

// dosesOf lists those of all the ids, in an order that never varies.
func (h *hospital) dosesOf(ids kin) (doses []*order) {
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		if len(ids) == 1 {
			return h.doses[id]
		}
		doses = append(doses, h.doses[id]...)
	}
	return doses
}

func (h *hospital) pastOf(o *order, drug *reply, g gate, ids kin) past {
	p := past{gate: g, least: o.fields.Quantity, most: o.fields.Quantity, waivesInteraction: o.waives(interaction), waivesLimit: o.waives(doseLimit)}
	for _, dose := range h.dosesOf(ids) {
		same, clashes := sameDrug(dose.fields.Drug, o.fields.Drug), drug.interactsWith(dose.fields.Drug)
		if dose == o || !same && !clashes {
			continue
		}
		counts := min(precedes(dose, o), h.recent(dose, o.admitted), ids[dose.fields.Patient], dose.remains(before(o)))
		least, most := dose.left(before(o))
		if counts == no {
			continue
		}
		p.orders = append(p.orders, dose)
		if clashes {
			p.interacts = max(p.interacts, min(counts, yes-h.accepts(o, dose.fields.Drug)))
		}
		if counts = min(counts, h.within(h.Window-g.early, dose, o.admitted)); same && counts != no {
			p.most += most
		}
		if same && counts == yes {
			p.least += least
		}
	}
	return p
}

// replay checks what an order did against what one machine would have done
// after the doses before it. Those come from the cabinet's log, not from the
// replay, so one wrong result is reported once and does not spread.
func (h *hospital) replay(o *order) {
	drug := o.agreed[formulary]
	if drug == nil || o.sentUS == never {
		return // checkCalls has reported anything that it did
	}
	h.checkLinks(o)
	pasts := h.pastsOf(o, drug)
	wrong := func(rule, did string) {
		p := pasts[0]
		h.found.add(Serial, rule, did+", but in serial order "+p.describe(drug), append([]*order{o}, p.orders...)...)
	}
	if a := o.actions[cabinet]; a != nil && !slices.ContainsFunc(pasts, func(p past) bool { return p.passes(drug, a.request.DailyTotal) }) {
		wrong("unsafe_call", fmt.Sprintf("called the cabinet with daily_total %d", a.request.DailyTotal))
	}
	for _, a := range o.answers {
		if a.record != nil && !slices.ContainsFunc(pasts, func(p past) bool { return p.allows(o, drug, a.record) }) {
			wrong("wrong_result", a.record.outcome())
			return
		}
	}
}

func (h *hospital) pastsOf(o *order, drug *reply) (pasts []past) {
	ids := h.kinOfOrder(o)
	for _, g := range h.gatesOf(o, ids) {
		pasts = append(pasts, h.pastOf(o, drug, g, ids))
	}
	return pasts
}

// passes reports whether steps 1 to 3 can pass with this daily_total.
func (p past) passes(drug *reply, total int) bool {
	return p.reachesLimit(drug) && p.least <= total && total <= p.most && (total <= drug.MaxDaily || p.waivesLimit != no)
}

// reachesLimit reports whether steps 1 and 2 can pass.
func (p past) reachesLimit(drug *reply) bool {
	return drug.Listed && p.opens() && (p.interacts != yes || p.waivesInteraction != no)
}

// bearsOut reports whether the facts that a rejection gives can be true. An earlier build's has none.
func (p past) bearsOut(drug *reply, r *record) bool {
	facts := r.Rejection
	switch {
	case facts == nil:
		return true
	case r.Reason == interaction:
		return drug.interactsWith(facts.Drug) &&
			slices.ContainsFunc(p.orders, func(dose *order) bool { return dose.id == facts.OrderID && sameDrug(dose.fields.Drug, facts.Drug) })
	}
	return facts.MaxDaily == drug.MaxDaily && max(p.least, drug.MaxDaily+1) <= facts.Total && facts.Total <= p.most
}

// allows reports whether the serial machine can produce this record.
func (p past) allows(o *order, drug *reply, r *record) bool {
	if a := o.actions[cabinet]; a != nil && r.DailyTotal != 0 && r.DailyTotal != a.request.DailyTotal {
		return false
	}
	switch {
	case r.State == dispensed:
		return r.Reason == "" && p.passes(drug, r.DailyTotal) && o.released()
	case r.State != rejected: // it may have stopped at any step
		return r.DailyTotal == 0 || p.passes(drug, r.DailyTotal)
	case r.Reason == outOfStock:
		return p.passes(drug, r.DailyTotal) && !o.released()
	case r.DailyTotal != 0:
		return false
	case r.Reason == notOnFormulary:
		return !drug.Listed
	case r.Reason == interaction:
		return drug.Listed && p.opens() && p.interacts != no && p.waivesInteraction != yes && p.bearsOut(drug, r)
	case r.Reason == doseLimit:
		return p.reachesLimit(drug) && p.most > drug.MaxDaily && p.waivesLimit != yes && p.bearsOut(drug, r)
	}
	return drug.Listed && p.mayReject(r.Reason)
}

func (p past) describe(drug *reply) string {
	switch {
	case !drug.Listed:
		return "the drug is not listed"
	case !p.opens():
		return "its prescription " + p.gate.describe()
	case !p.reachesLimit(drug):
		return "a recent dose interacts"
	case p.least == p.most:
		return fmt.Sprintf("daily_total is %d of at most %d", p.least, drug.MaxDaily)
	}
	return fmt.Sprintf("daily_total is %d to %d of at most %d", p.least, p.most, drug.MaxDaily)
}
