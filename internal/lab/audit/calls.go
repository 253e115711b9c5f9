package audit

import "fmt"

// checkCalls compares an order's actions with the calls that it needed.
func (h *hospital) checkCalls(o *order) {
	for s := range systems {
		if a := o.actions[s]; a != nil {
			h.checkAction(o, s, a)
		}
		if !o.acknowledged() {
			continue
		}
		switch {
		case o.agreed[s] == nil && o.mustCall(s):
			h.found.add(ExactlyOnce, "missing_call", fmt.Sprintf("%s, but the %s performed nothing", o.state(), s), o)
		case o.agreed[s] != nil && !o.mustCall(s):
			h.found.add(ExactlyOnce, "extra_call", fmt.Sprintf("%s needs no call to the %s", o.record.outcome(), s), o)
		case o.agreed[s] != nil && o.record.reply(s) == nil:
			h.found.add(Durable, "reply_lost", fmt.Sprintf("acknowledged without the %s's reply", s), o)
		}
	}
	if o.state() == failed && o.released() {
		h.found.add(NoGuess, "failed_but_released", fmt.Sprintf("failed as %q, but its dose was released", o.record.Reason), o)
	}
}

func (h *hospital) checkAction(o *order, s system, a *action) {
	switch {
	case !o.placed:
		h.found.add(NoRollback, "never_sent", fmt.Sprintf("%s performed %q for an order that no client sent", s, a.call), o)
	case o.sentUS == never:
		h.found.add(NoRollback, "refused_but_called", fmt.Sprintf("%s performed %q for an order that was never admitted", s, a.call), o)
	case h.Serves != nil && !h.Serves(s.String(), a.instance, h.name):
		h.found.add(ExactlyOnce, "wrong_instance", fmt.Sprintf("%s performed %q at its instance %q, which does not serve that hospital", s, a.call, a.instance), o)
	case !o.mayCall(s):
		h.found.add(NoRollback, "groundless_call", fmt.Sprintf("%s performed %q, which the replies before it do not call for", s, a.call), o)
	case a.request != o.request(s):
		h.found.add(NoRollback, "wrong_request", fmt.Sprintf("%s got %+v, not %+v", s, a.request, o.request(s)), o)
	case s == cabinet && a.reply.Released != o.released():
		h.found.add(NoGuess, "wrong_attestation", "a pharmacist and the cabinet's log disagree on the release", o)
	}
}

// mayCall reports whether the order's other replies allow a call to s.
func (o *order) mayCall(s system) bool {
	drug := o.agreed[formulary]
	switch {
	case s == formulary:
		return true
	case drug == nil || !drug.Listed:
		return false
	case s == billing:
		return o.released() && drug.PriceCents > 0
	case s == register:
		return o.released() && drug.Controlled
	}
	return true
}

// mustCall reports whether an acknowledged order's result implies a call to s.
func (o *order) mustCall(s system) bool {
	switch s {
	case formulary:
		return true
	case cabinet:
		return o.state() == dispensed || o.record.Reason == outOfStock
	}
	return o.state() == dispensed && o.mayCall(s)
}

// request is what the order should have asked of s, which it has called.
func (o *order) request(s system) request {
	want := request{Hospital: o.hospital, OrderID: o.id, Drug: o.fields.Drug}
	if s != formulary {
		want.Patient = o.fields.Patient
	}
	if s == cabinet || s == register {
		want.Cabinet, want.Quantity = o.fields.Cabinet, o.fields.Quantity
	}
	switch {
	case s == cabinet:
		want.DailyTotal = o.actions[cabinet].request.DailyTotal // the replay judges it
		want.Prescription, want.By = o.fields.Prescription, o.fields.By
	case s == billing && o.agreed[formulary] != nil:
		want.AmountCents = o.agreed[formulary].PriceCents * o.fields.Quantity
	case s == register && o.agreed[cabinet] != nil:
		want.Remaining = o.agreed[cabinet].Remaining
	}
	return want
}
