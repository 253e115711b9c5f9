package hl7

import (
	"cmp"
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
)

// A hold or a resumption mostly has its whole order too, and that may have changed. It is never passed over.
// A resumption sets the terms that it gives. A hold sets none, and nor does a part of an order, so theirs must be the prescription's.

const holdIsMade = "the hold is made all the same"

// A restatement is the order beside a hold or a resumption.
type restatement struct {
	pharmacy.Change
	// isWhole says that it has all that a prescription needs.
	isWhole bool
	// problem is its first. isUnclear says that it has a dose or a frequency that can't be read.
	problem   *problem
	isUnclear bool
}

func hasDrug(group er7.Message) bool { return len(group.All("RXE"))+len(group.All("RXO")) > 0 }

// hasTerms reports whether a group has more than its ORC's control, numbers and dates.
func hasTerms(group er7.Message) bool {
	return hasDrug(group) || len(group.All("TQ1")) > 0 || !valueOf(group[0], 7).Empty()
}

// readRestated reads on after a problem, to find all that can be compared.
func (s *site) readRestated(scope er7.Message) *restatement {
	lenient, o := *s, &order{cancels: true} // Only its names are read at first.
	lenient.thorough = true
	r, _ := lenient.readNames(o, scope) // It notes its problems in the order.
	r.findFields(ownPatient, ownDate)
	r.readPatient()
	r.readFields()
	course := r.readTerms()
	r.noteAll()
	givesDose := r.found[ownQuantity].where != "" || slices.ContainsFunc(giveFields, func(at giveField) bool {
		segment, _ := scope.Find(at.segment)
		return !valueOf(segment, at.least).Empty() || !valueOf(segment, at.most).Empty()
	})
	return &restatement{
		Change: *o.change, isWhole: o.Patient != "" && givesDose && course.HasTiming && hasDrug(scope),
		problem: cmp.Or(o.problems...), isUnclear: givesDose && o.Quantity == 0 || course.IsUnclear(),
	}
}

// readBesideResumption returns nil unless the resumption is refused.
func (s *site) readBesideResumption(o *order) *problem {
	if !hasTerms(o.group) {
		return nil
	}
	beside := s.readRestated(o.scope)
	if beside.problem != nil && (beside.isWhole || beside.isUnclear) {
		return beside.problem
	}
	beside.Wording.KeepsLimits = true
	if o.change.Terms, o.change.Wording = beside.Terms, beside.Wording; !beside.isWhole {
		*o.change = o.change.OnlyRestating()
	}
	return nil
}

// readBesideHolds is given a message's cancellations. Nothing that it finds keeps one from being made.
func (s *site) readBesideHolds(head er7.Message, cancellations []*order) {
	var holds, besides []*order
	for _, o := range cancellations {
		isHold := o.problem == nil && o.withdrawal.Holds && o.change != nil && !o.change.UnlessOrdered
		if isHold && hasTerms(o.group) && !isAmending(o.orc()) {
			holds, besides = append(holds, o), append(besides, &order{group: o.group})
		}
	}
	giveScopes(head, besides, named(s.reads))
	for i, o := range holds {
		if o.restated = (&restatement{problem: errTooWordy, isUnclear: true}); besides[i].scope != nil {
			o.restated = s.readRestated(besides[i].scope)
		}
	}
}

// compareRestated follows a hold that has been made.
func (x *exchange) compareRestated(ctx context.Context, o *order) {
	if o.restated.isUnclear {
		o.problem = o.restated.problem.despite(holdIsMade)
		return
	}
	check := *o.change
	check.Terms, check.Wording = o.restated.Terms, o.restated.Wording
	if _, err := resend.Prescribe(ctx, x.service, x.grant, check.OnlyRestating(), 0); err != nil {
		o.problem = explainError(err).despite(holdIsMade)
	}
}

// effectiveLater returns an ORC's effective time if that is later than the message, and still to come. Otherwise it returns zero.
func (r *reading) effectiveLater(orc er7.Segment) time.Time {
	text := valueOf(orc, 15).String()
	if text == "" || r.Kind() != intake.Prescription {
		return time.Time{}
	}
	effective, _, err := er7.ParseSpan(text, r.zoneOf("ORC-15", text))
	for _, past := range []time.Time{r.order.dated.Last, time.Unix(0, r.sendersClockNS()), r.site.now} {
		if err != nil || effective.Sub(past) <= sameMoment {
			return time.Time{}
		}
	}
	return effective
}
