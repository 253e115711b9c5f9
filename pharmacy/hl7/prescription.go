package hl7

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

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

	errUndatedHold = final(missingField, "malformed", "a hold must have a time in as_of (ORC-9, unless the site gives another field), or no resumption could be put after it; nothing was held")
	errRoughHold   = final(otherError, "conflict", "nothing was held, since the prescription was made active at a time that may be before or after this message's: date the hold to the second, with an offset, and later than that")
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
	if !s.hasProfiles || !holdsByControl[code] || !slices.Contains(amendingControls, valueOf(group[0], 1).String()) {
		return false
	}
	hospital, _ := s.sources[ownHospital].find(slices.Concat(head, group)) // One that is ambiguous is refused later.
	return s.vocabularies.Of(cmp.Or(s.hospital, hospital.text())).HasProfile() && len(group.All("RXE"))+len(group.All("RXO")) > 0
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
		_, last, _ := er7.ParseSpan(f.text(), r.zoneOf(from.name, f.text())) // It has just been read.
		r.order.dated = roughDate{last, r.lacksZone(f.text())}
		return asOf
	}
	return ""
}

// A roughDate is the last moment that an as_of stands for. One that has no zone was read as UTC.
type roughDate struct {
	last      time.Time
	hasNoZone bool
}

const (
	// unknownOffset is how RFC 3339 says so. It ends the as_of of a resumption that had no zone.
	unknownOffset = "-00:00"
	// farthestWest is how far a zone can be behind UTC.
	farthestWest = 12 * time.Hour
)

// mayFollow takes two times that have no zone to be of the same one.
func (d roughDate) mayFollow(asOf string) bool {
	other, _ := pharmacy.ParseDate(asOf)
	if d.hasNoZone && !strings.HasSuffix(asOf, unknownOffset) {
		other = other.Add(-farthestWest)
	}
	return !d.last.Before(other)
}

// readTerms is for a prescription whose segments have been checked.
func (r *reading) readTerms() {
	o := r.order
	orc, _ := r.scope.Find("ORC")
	if len(r.parentsIn(orc)) > 0 {
		r.Refuse("ORC-8", "names a parent, and a prescription has none: a dose has CH in ORC-1")
	}
	asOf := r.readAsOf()
	written, _ := pharmacy.ParseDate(cmp.Or(o.OrderedAt, asOf))
	o.OrderedAt = cmp.Or(o.OrderedAt, asOf)
	r.readOrigin()
	o.Names = o.Names.WithPatient(r.PatientAliases)
	o.change = resend.ChangeOf(o.Order, r.Course("TQ1-3, RXE-1.2 or ORC-7.2", written), asOf)
	if valueOf(orc, 5).String() == "HD" {
		o.change.Status = &pharmacy.Status{Status: pharmacy.Held, AsOf: asOf, Why: whyOf(orc, "ORC-5", "HD")}
	}
}

// readResumption reads no more than a cancellation does. It changes no terms, whatever follows its ORC.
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
	if o.change.Status.Status = pharmacy.Active; o.dated.hasNoZone {
		o.change.Status.AsOf = strings.TrimSuffix(o.OrderedAt, "Z") + unknownOffset
	}
	r.refuseLaterResumption(fieldOf(orc, 15))
}

// refuseLaterResumption is given its effective time. Nothing is kept for later.
func (r *reading) refuseLaterResumption(f field) {
	if f.String() == "" {
		return
	}
	effective, _, err := er7.ParseSpan(f.String(), r.zoneOf(f.where, f.String()))
	if err != nil {
		r.Malformed(f.where, err.Error())
	} else if min(effective.Sub(r.order.dated.last), effective.Sub(time.Unix(0, r.sendersClockNS()))) > sameMoment {
		r.Refuse(f.where, "is later than the message, and a resumption takes effect at once: send it when it is due")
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
		o.change = resend.StatusUnlessOrdered(o.withdrawal, asOf, isOfDose)
		return nil
	}
	if asOf == "" && o.withdrawal.Holds {
		return errUndatedHold
	}
	o.change = resend.StatusOf(o.withdrawal, asOf)
	return nil
}

// prescribe sets the order's problem, unless it returns an error.
func (x *exchange) prescribe(ctx context.Context, o *order, wait waits) error {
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
	if p := w.Prescription; p != nil && p.Status != cmp.Or(o.change.Status, &pharmacy.Status{Status: pharmacy.Active}).Status {
		if o.remark = p.Status; p.Status == pharmacy.Active && o.dated.mayFollow(p.StatusAsOf) {
			o.problem, o.remark = errRoughHold, ""
		}
	}
}
