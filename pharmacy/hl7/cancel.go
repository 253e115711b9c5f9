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

// A cancellation is read only as far as it says which order is meant. The rest describes a dose
// that is no longer wanted, and to refuse the message for that would let the dose leave.
// So its reading is given no other field, and no other field counts toward a limit. Its drug is only compared, if that can be read.

// holdsByControl has the codes of HL7's table 0119 that withdraw an order, and says which of them only hold it.
var holdsByControl = map[string]bool{
	"CA": false, "OC": false, "CR": false,
	"DC": false, "OD": false, "DR": false,
	"HD": true, "OH": true, "HR": true,
}

// changeControls withdraw an order if ORC-5 has one of stoppedStatuses.
var changeControls, stoppedStatuses = []string{"SC", "XO", "XX"}, []string{"CA", "DC", "HD"}

var errUnsettled = &problem{
	condition: otherError, reason: "pending", again: true, admitted: true,
	text: "the cancellation, hold or stop is stored, but the cabinet may be releasing the dose; send the message again to find out",
}

// withdrawnBy returns the field by which an ORC withdraws its order, and the code there.
func withdrawnBy(orc er7.Segment) (where, code string, withdraws bool) {
	code = strings.ToUpper(valueOf(orc, 1).String())
	if slices.Contains(changeControls, code) {
		code = strings.ToUpper(valueOf(orc, 5).String())
		return "ORC-5", code, slices.Contains(stoppedStatuses, code)
	}
	_, withdraws = holdsByControl[code]
	return "ORC-1", code, withdraws
}

// onlyNames keeps the fields that say which order is meant, whose it is, when it was held, and whether the message is real.
func (s *site) onlyNames(all er7.Message) (kept er7.Message) {
	fields := map[string][]int{"MSH": {2, 3, 7, 11}}
	for _, name := range []own{ownHospital, ownID, ownPatient, ownAsOf} {
		for _, path := range s.sources[name].paths {
			fields[path.Segment] = append(fields[path.Segment], path.Field)
		}
	}
	for _, segment := range all {
		if wanted := fields[segment.Name()]; wanted != nil {
			kept = append(kept, segment.Only(wanted...))
		}
	}
	return kept
}

// readCancellation fills in what names the order, or returns the first problem with that.
func (s *site) readCancellation(o *order) *problem {
	orc, scope := o.orc(), o.scope
	if scope == nil {
		return errLongNames
	}
	if p := s.checkProcessingID(scope.Header()); p != nil {
		return p
	}
	r, p := s.readNames(o, scope)
	if p != nil {
		return p
	}
	r.readOrigin()
	where, code, _ := withdrawnBy(orc)
	patients, aliases := r.possiblePatients()
	o.withdrawal = pharmacy.Withdrawal{
		Hospital: o.Hospital, OrderID: o.OrderID, Patients: patients, PatientAliases: aliases, Origin: o.Origin, Dated: r.possibleDate(), Naming: s.mark,
		Why: whyOf(orc, where, code), Holds: holdsByControl[code],
		KnownAs: r.otherNames(valueOf(orc, 2), valueOf(orc, 3)), Drugs: r.possibleDrugs(), Numbers: r.allNumbers(orc),
	}
	o.refusal = s.bar(o.Hospital)
	o.withdrawal.OnlyIfKnown = o.refusal != nil
	switch {
	case isReplay(valueOf(scope.Header(), 11)):
		return final(unknownValue, "unsupported", "MSH-11 "+noReplay)
	case r.found[ownID].isBroken(), r.found[ownHospital].isBroken():
		return errBrokenName
	}
	p = s.explainField(cmp.Or(once.CheckName("hospital", o.Hospital), once.CheckName("order_id", once.SendersID(o.OrderID))))
	if p == nil {
		return r.readStop()
	}
	return p
}

func whyOf(orc er7.Segment, where, code string) string {
	return intake.Why(where+" is "+code, strings.Join(wordings(valueOf(orc, 16)), " "))
}

// possiblePatients refuses nothing, since a cancellation's patient is only compared with its order's.
func (r *reading) possiblePatients() (numbers, aliases []string) {
	var identifiers []intake.Identifier
	for _, segment := range r.scope {
		f, _ := r.site.sources[ownPatient].find(er7.Message{segment}) // One segment is not ambiguous.
		identifiers = append(identifiers, f.identifiers()...)
	}
	if patient := r.Patient("", r.order.Hospital, identifiers...); len(r.Problems) == 0 {
		r.order.subject = patient
	}
	return r.PossiblePatients(identifiers...)
}

// possibleDate refuses nothing either. It returns zero for a date that can't be read.
func (r *reading) possibleDate() time.Time {
	f, _ := r.site.sources[ownDate].find(r.order.group)
	date, _, err := er7.ParseSpan(f.text(), cmp.Or(r.zone, time.UTC))
	if err != nil {
		return time.Time{}
	}
	return date
}

// cancellationsFirst keeps a cancellation from waiting behind an order that the cell has no room for.
func cancellationsFirst(orders []*order) []*order {
	cancellations, others := partition(orders)
	return append(cancellations, others...)
}

func partition(orders []*order) (cancellations, others []*order) {
	if !slices.ContainsFunc(orders, func(o *order) bool { return o.cancels }) {
		return nil, orders
	}
	for _, o := range orders {
		if o.cancels {
			cancellations = append(cancellations, o)
		} else {
			others = append(others, o)
		}
	}
	return cancellations, others
}

// cancel sets the order's problem, unless it returns an error.
func (x *exchange) cancel(ctx context.Context, o *order, wait time.Duration) error {
	if err := resend.HeedFormerKeys(ctx, x.service, x.grant, &o.withdrawal, o.formers); err != nil {
		return err
	}
	withdrawn, err := resend.Withdraw(ctx, x.service, x.grant, o.withdrawal, o.change, wait)
	switch unknown := errors.Is(err, once.ErrNotFound); {
	case o.unapplied && (withdrawn.Unknown || unknown || errors.Is(err, once.ErrForbidden) || errors.Is(err, pharmacy.ErrNothingHeld)):
		o.problem = errUnapplied // What it stops may be at the file's hospital.
		return nil
	case unknown && o.refusal != nil:
		o.problem = o.refusal
		return nil
	case unknown:
		return resend.ErrKeyChanged
	}
	if errors.Is(err, pharmacy.ErrNothingHeld) { // The order that it holds may be in this very message.
		_, others := partition(x.orders)
		placeNoneAnew(others)
	}
	if err == nil {
		o.hearOf(withdrawn)
	}
	if err == nil && o.problem == nil && o.restated != nil && withdrawn.Prescription != nil {
		x.compareRestated(ctx, o)
	}
	return err
}
