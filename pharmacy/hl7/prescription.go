package hl7

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
)

// At a hospital that has a profile, ORC-1 says whether a group is a prescription, its resumption, or a dose under it.

const childControl = "CH"

var (
	// amendingControls give a prescription new terms, and resumingControls end its hold.
	amendingControls, resumingControls = []string{"XO", "XX"}, []string{"RL", "OE", "OR"}

	// undoingControls say that the order should never have been placed, so they take effect at once.
	undoingControls = []string{"CA", "OC", "CR"}

	errUndatedHold = final(missingField, "malformed", "a hold must have a time in as_of (ORC-9, unless the site gives another field), or no resumption could be put after it; nothing was held")
	errIsAnOrder   = final(duplicateKey, "taken", resend.ErrIsAnOrder.Error())
)

// readKind is given the ORC's scope once the hospital is known.
func (r *reading) readKind() {
	orc, _ := r.scope.Find("ORC")
	control := valueOf(orc, 1).String()
	if r.order.resumes = slices.Contains(resumingControls, control); control == childControl {
		r.Reads(intake.PrescribedDose)
	} else {
		r.Reads(intake.Prescription)
	}
}

// checkControl returns nil if an order may have its ORC-1.
func (s *site) checkControl(o *order) *problem {
	control := valueOf(o.orc(), 1).String()
	switch hasProfile := s.vocabularies.Of(o.Hospital).HasProfile(); {
	case slices.Contains(s.controls, control):
		return nil
	case !hasProfile:
		return final(unknownValue, "unsupported", "ORC-1 must be "+strings.Join(s.controls, " or ")+", or CA or DC to cancel: an order cannot be changed or resumed here, and no dose was stopped")
	case control == childControl, slices.Contains(amendingControls, control), slices.Contains(resumingControls, control):
		return nil
	}
	return final(unknownValue, "unsupported", "ORC-1 must be "+strings.Join(s.controls, " or ")+" for a prescription, XO or XX to change one, HD, RL or DC to hold, resume or stop one, or CH for a dose: nothing was stopped")
}

// amendsAndHolds reports whether a group that withdraws a prescription also has new terms, which its resumption will need.
func (s *site) amendsAndHolds(head, group er7.Message) bool {
	_, code, _ := withdrawnBy(group[0])
	if !s.hasProfiles || !holdsByControl[code] || !isAmending(group[0]) {
		return false
	}
	hospital, _ := s.sources[ownHospital].find(slices.Concat(head, group)) // One that is ambiguous is refused later.
	return s.vocabularies.Of(cmp.Or(s.hospital, hospital.text())).HasProfile() && hasTerms(group)
}

func isAmending(orc er7.Segment) bool {
	return slices.Contains(amendingControls, strings.ToUpper(valueOf(orc, 1).String()))
}

// parentsIn returns the ids that ORC-8 gives, other than the order's own.
func (r *reading) parentsIn(orc er7.Segment) (ids []string) {
	number := 1
	if r.found[ownID].where == "ORC-3" {
		number = 2
	}
	for _, parent := range orc.Values(8) {
		if id := parent.Part(number).String(); id != r.order.OrderID && !parent.Empty() {
			ids = append(ids, id)
		}
	}
	return slices.Compact(ids)
}

// readTaking reads which prescription a dose is taken against, and by whom.
func (r *reading) readTaking() {
	orc, _ := r.scope.Find("ORC")
	if parents := r.parentsIn(orc); len(parents) != 1 || once.CheckName("", parents[0]) != nil {
		r.Malformed("ORC-8", "must give the id of one prescription, which is not the dose's own: the placer's number, or the filler's if the site's order_id is ORC-3")
	} else {
		r.order.Prescription = parents[0]
	}
	r.order.By = valueOf(orc, 10).String()
}

// readAsOf returns "" after a problem.
func (r *reading) readAsOf() string {
	from := r.site.sources[ownAsOf]
	f, _ := from.find(r.scope) // One that is ambiguous is as good as none.
	if f.text() == "" || f.repeated || f.isBroken() {
		r.Malformed(from.name, "is required, once: it puts a prescription's messages in order")
		return ""
	}
	before := len(r.Problems)
	if asOf := r.moment(from.name, f.text()); len(r.Problems) == before {
		_, last := r.meaningsOf(from.name, f.text())
		r.order.dated = pharmacy.RoughTime{Last: last, HasNoZone: r.lacksZone(f.text())}
		return asOf
	}
	return ""
}

// readTerms is for a prescription whose segments have been checked.
func (r *reading) readTerms() intake.Course {
	o := r.order
	orc, _ := r.scope.Find("ORC")
	if len(r.parentsIn(orc)) > 0 {
		r.Refuse("ORC-8", "names a parent, and a prescription has none: a dose has CH in ORC-1")
	}
	asOf := r.readAsOf()
	written, _ := pharmacy.ParseDate(cmp.Or(o.OrderedAt, asOf))
	o.OrderedAt = cmp.Or(o.OrderedAt, asOf)
	r.readOrigin()
	o.Names = r.withAskedDrugs(o.Names.WithPatient(r.PatientAliases))
	changed, _ := pharmacy.ParseDate(asOf)
	course := r.Course("TQ1-3, RXE-1.2 or ORC-7.2", written, changed)
	o.change = resend.ChangeOf(o.Order, course, asOf)
	if visits := visitsIn(r.scope); len(visits) > 0 {
		if o.change.Terms.Visit = intake.VisitNamed(visits[0].String()); len(visits) > 1 {
			o.change.Wording.VisitAlias = onlyByAccount(visits[1])
		}
	}
	w := &o.change.Wording
	if w.Dated = o.dated; !slices.Contains(r.site.controls, valueOf(orc, 1).String()) {
		w.KeepsStart, w.KeepsVisit, w.TakesEffect = course.MayKeepStart, true, r.effectiveLater(orc)
	}
	if valueOf(orc, 5).String() == "HD" {
		o.change.Status = &pharmacy.Status{Status: pharmacy.Held, AsOf: asOf, Why: whyOf(orc, "ORC-5", "HD")}
	}
	return course
}

// readResumption reads no more than a cancellation does.
func (r *reading) readResumption() {
	o := r.order
	orc, _ := r.scope.Find("ORC")
	if r.readSent(); isReplay(valueOf(r.scope.Header(), 11)) {
		r.Refuse("MSH-11", noReplay)
	}
	if len(r.parentsIn(orc)) > 0 {
		r.Refuse("ORC-8", "names a parent, and only a prescription can be resumed: order the dose under a new id")
	}
	r.status(fieldOf(orc, 5))
	o.OrderedAt = r.readAsOf()
	r.readOrigin()
	named := pharmacy.Withdrawal{Hospital: o.Hospital, OrderID: o.OrderID, Origin: o.Origin, Why: whyOf(orc, "ORC-1", valueOf(orc, 1).String())}
	named.Patients, named.PatientAliases = r.possiblePatients()
	named.Drugs = r.possibleDrugs()
	o.change = resend.StatusOf(named, o.OrderedAt)
	o.change.Status.Status, o.change.Wording.Dated = pharmacy.Active, o.dated
	if f := fieldOf(orc, 15); f.String() != "" {
		r.meaningsOf(f.where, f.String()) // One that can't be read may be later.
	}
	if !r.effectiveLater(orc).IsZero() {
		r.Refuse("ORC-15", "is later than the message, and a resumption takes effect at once: send it when it is due")
	}
}

// readStop adds what a withdrawal does to the prescription that has its id.
func (r *reading) readStop() *problem {
	o := r.order
	if once.SendersID(o.OrderID) != o.OrderID {
		return nil
	}
	r.readSent()
	asOf := r.readAsOf()
	if isOfDose := len(r.parentsIn(o.orc())) > 0; isOfDose || r.Kind() == intake.PlainDose {
		if o.change = resend.StatusUnlessOrdered(o.withdrawal, asOf, isOfDose); o.change != nil && o.withdrawal.Holds {
			o.change.Wording.Dated = o.dated
		}
		return nil
	}
	if asOf == "" && o.withdrawal.Holds {
		return errUndatedHold
	}
	o.change = resend.StatusOf(o.withdrawal, asOf)
	o.change.Wording.Dated = o.dated
	if _, code, _ := withdrawnBy(o.orc()); !slices.Contains(undoingControls, code) {
		o.change.Wording.TakesEffect = r.effectiveLater(o.orc())
	}
	return nil
}

// prescribe sets the order's problem, unless it returns an error.
func (x *exchange) prescribe(ctx context.Context, o *order, wait waits) error {
	if o.resumes && o.change.Terms != nil && x.service.MaySubmit(x.grant, o.Hospital) != nil {
		*o.change = o.change.OnlyRestating()
	}
	p, err := resend.Prescribe(ctx, x.service, x.grant, *o.change, wait.now)
	if errors.Is(err, resend.ErrIsAnOrder) {
		o.refuseUnlessResent(errIsAnOrder)
		return x.send(ctx, o, wait)
	}
	if err == nil {
		o.hearOf(resend.Withdrawn{Prescription: p, Settled: !p.Unsettled, Unknown: p.Terms == nil})
	}
	return err
}

// hearOf remarks on a prescription whose status is not what the message would leave by itself.
func (o *order) hearOf(w resend.Withdrawn) {
	if o.problem, o.remark = nil, ""; !w.Settled {
		o.problem = errUnsettled
	}
	if w.Unknown {
		o.remark = "no_order"
	}
	p := w.Prescription
	if p == nil || p.Terms == nil && p.Status == pharmacy.Active {
		return
	}
	if p.Status != cmp.Or(o.change.Status, &pharmacy.Status{Status: pharmacy.Active}).Status {
		o.remark = p.Status
	} else if p.Status == pharmacy.Active {
		if end, _ := pharmacy.ParseDate(p.End); end.Before(o.dated.Last) {
			o.remark = "ended"
		}
	}
}
