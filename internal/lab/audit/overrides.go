package audit

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// An override is judged as the order that it is, under its own id. This file adds what ties it to its first.

const overrideSuffix = "~o"

// linkToFirst comes before o joins the hospital's orders, so each first is judged before its override.
func (h *hospital) linkToFirst(o *order) {
	if id, isOverride := strings.CutSuffix(o.id, overrideSuffix); isOverride {
		o.first = h.order(id)
		o.first.override = o
	}
}

// repeatFirst gives the attempts at an override the fields of its first. If no record
// of that was seen, it may be any of those that were sent under its id.
func (o *order) repeatFirst() {
	fields := o.first.fields
	if i := slices.IndexFunc(o.answers, func(a *answer) bool { return a.record != nil }); i >= 0 && o.first.record == nil {
		fields = o.answers[i].record.Request
	}
	fields.Hospital, fields.OrderID = o.hospital, o.id
	for _, a := range o.answers {
		if a.overrides {
			a.Request = fields
		}
	}
}

func (o *order) overridable() bool {
	return o.state() == rejected && slices.Contains([]string{doseLimit, interaction, tooSoon}, o.record.Reason)
}

// waives says whether the order overrides one that was rejected for that reason.
func (o *order) waives(reason string) (waived certainty) {
	for first := o.first; first != nil; first = first.first {
		if first.endedUS == never {
			waived = max(waived, maybe)
		} else if first.record.Reason == reason {
			return yes
		}
	}
	return waived
}

// checkOverride holds that an override was admitted only if it had to be, and refused only if it could be.
func (h *hospital) checkOverride(o *order) {
	first := o.first
	admitted := h.admittedByUS(o) != never
	switch {
	case !admitted:
	case first.sentUS == never, first.endedUS != never && !first.overridable():
		h.found.add(Serial, "override_of_nothing", "it overrides an order that was not rejected for dose_limit, interaction or too_soon", o, first)
	case o.record != nil && o.record.Overrides != first.id:
		h.found.add(NoGuess, "malformed_answer", fmt.Sprintf("its record says that it overrides %q", o.record.Overrides), o)
	case o.ranked() && first.ranked() && o.rank < first.rank:
		h.found.add(Serial, "override_before_its_order", "it has the lower position", o, first)
	case slices.ContainsFunc(first.answers, func(a *answer) bool {
		return a.Op == opCancel && a.HTTP == http.StatusOK && a.EndUS < o.sentUS && h.speaksFor(first, a)
	}):
		h.found.add(Serial, "override_of_cancelled", "it was admitted after its order had been cancelled", o, first)
	}
	for _, a := range o.answers {
		switch {
		case !a.overrides || h.mayHaveExpired(first, a.EndUS):
		case a.HTTP == http.StatusNotFound && a.StartUS > first.seenUS, a.HTTP == http.StatusConflict && a.StartUS > o.seenUS:
			h.found.add(Durable, "record_lost", fmt.Sprintf("an override got %d at %d", a.HTTP, a.EndUS), o, first)
		case a.HTTP == http.StatusConflict && first.overridable() && a.StartUS > first.endedUS && a.EndUS < min(first.cancelledUS(), h.supersededUS(first)):
			h.found.add(NoGuess, "override_refused", fmt.Sprintf("it got 409 at %d, though its order was rejected and not cancelled", a.EndUS), o, first)
		}
	}
}
