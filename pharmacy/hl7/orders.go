package hl7

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// isVersion reports whether MSH-12 is 2.3 to 2.8, with any one digit more, as in 2.5.1.
func isVersion(text string) bool {
	if len(text) == len("2.5.1") && text[3] == '.' && isDigits(text[4:]) {
		text = text[:3]
	}
	return len(text) == 3 && "2.3" <= text && text <= "2.8"
}

func isDigits(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// read returns a message's orders, and what is wrong with it as a whole. If any order is
// malformed or forbidden, then none is new, so that the sender can correct the message as a whole.
// Its sound cancellations still count, whatever else is wrong.
func (s *site) read(ctx context.Context, p content, allow func(hospital string) error) (orders []*order, refusal *problem) {
	head, groups := split(p.message)
	if !isOrderType(head.Header()) { // It may cancel a test or a diet that has the same number.
		return nil, cmp.Or(p.damage, errType)
	}
	refusal = cmp.Or(p.damage, checkForm(head, groups))
	orders = s.ordersIn(head, groups, refusal != nil && !s.thorough)
	cancellations, others := partition(orders)
	scopeWithin(maxNamesRead, head, cancellations, s.onlyNames)
	if len(others) > 0 {
		refusal = cmp.Or(refusal, s.checkHeader(head.Header()), s.checkAfter(cancellations, head))
	}
	if !giveScopes(head, others, named(s.reads)) {
		if refusal = errTooWordy; !giveScopes(head, others, named(s.namesOrder)) {
			orders, others = cancellations, nil
		}
	}
	if err := once.Prepay(ctx, extraWork(p.message, orders), keptBytes(p.message, orders)); err != nil {
		return nil, explainError(err)
	}
	flawed := false
	for _, o := range cancellations {
		if o.problem, o.unapplied = s.readCancellation(o), s.unapplied; o.problem != nil && s.unapplied {
			o.problem = errUnapplied
		}
		flawed = flawed || o.problem != nil || allow(o.Hospital) != nil
	}
	s.readBesideHolds(head, cancellations)
	s.readOrders(head, others, refusal, flawed, allow)
	if refusal != nil && (p.hidesOrders || len(orders) < len(groups) || slices.ContainsFunc(cancellations, s.mayHaveTerms)) {
		orders = slices.Insert(orders, 0, &order{problem: refusal}) // It stands for all that were not read.
	}
	return orders, refusal
}

// mayHaveTerms is for a cancellation in a message that is refused. The terms beside it, if it had any, were not all read.
func (s *site) mayHaveTerms(o *order) bool {
	return o.withdrawal.Holds && (isAmending(o.orc()) || o.restated != nil) && s.vocabularies.Of(o.Hospital).HasProfile()
}

// ordersIn returns an order for each group, up to maxCancellations. One that both holds and changes a prescription is
// two, so that the hold is made whatever is wrong with the terms.
func (s *site) ordersIn(head er7.Message, groups []er7.Message, onlyCancellations bool) (orders []*order) {
	for i, group := range groups {
		_, _, cancels := withdrawnBy(group[0])
		if wanted := cancels || !onlyCancellations; wanted && len(orders) < maxCancellations {
			orders = append(orders, &order{sequence: i + 1, group: group, cancels: cancels})
		}
		if cancels && !onlyCancellations && s.amendsAndHolds(head, group) {
			orders = append(orders, &order{sequence: i + 1, group: group})
		}
	}
	return orders
}

// readOrders reads those that ask for a dose. flawed says that something else in their message is wrong.
func (s *site) readOrders(head er7.Message, orders []*order, refusal *problem, flawed bool, allow func(hospital string) error) {
	shared := s.digest(head)
	for i, o := range orders {
		ownProblem := s.readOrder(o, o.scope)
		o.problem = ownProblem
		o.Digest, o.Edition, o.Naming = intake.Digest(shared, s.digest(o.group)), intake.Edition, s.mark
		if o.problem = cmp.Or(refusal, s.checkHospital(o, allow), s.checkControl(o), o.problem); o.problem == nil {
			o.problem = s.check(o, orders[:i])
		}
		if flawed = flawed || o.problem != nil; o.problem != nil && o.IsNamed() && allow(o.Hospital) == nil && !o.repeats(orders[:i]) {
			o.weighRefusal(o.orc(), ownProblem)
			o.Order = o.reading.Refused(o.Order)
			o.refuseUnlessResent(o.problem)
		}
	}
	if flawed {
		placeNoneAnew(orders)
	}
}

// placeNoneAnew is for the orders of a message in which something else is refused.
func placeNoneAnew(orders []*order) {
	for _, o := range orders {
		if sound := o.problem == nil && o.refusal == nil; sound {
			o.refuseUnlessResent(errBeside)
		}
	}
}

// ofAllOrders are the segments that speak of the patient or of the whole message, wherever they stand.
var ofAllOrders = []string{"PID", "PV1", "MRG", "DSC", "ADD"}

// checkAfter refuses a message's new orders if something that bears on them follows a cancellation's ORC, where nothing is read.
func (s *site) checkAfter(cancellations []*order, head er7.Message) *problem {
	if len(cancellations) == 0 {
		return nil
	}
	names := slices.Clone(ofAllOrders)
	for _, from := range s.sources {
		for _, path := range from.paths {
			if len(head.All(path.Segment)) > 0 {
				names = append(names, path.Segment)
			}
		}
	}
	for _, o := range cancellations {
		for _, segment := range o.group {
			if slices.Contains(names, segment.Name()) {
				return final(segmentError, "malformed", segment.Name()+" follows a cancellation, and may bear on the message's new orders")
			}
		}
	}
	return nil
}

func isOrderType(header er7.Segment) bool {
	kind := valueOf(header, 9)
	switch code, event := kind.String(), kind.Part(2).String(); code {
	case "RDE":
		return event == "O11" || event == "O01" // Version 2.3 has the second.
	case "OMP":
		return event == "O09"
	}
	return false
}

// checkForm refuses what no site could ever have taken.
func checkForm(head er7.Message, groups []er7.Message) *problem {
	switch header := head.Header(); {
	case !isVersion(valueOf(header, 12).String()):
		return errVersion
	case len(groups) < 1 || len(groups) > maxOrders:
		return errCount
	case len(head.All("RXE"))+len(head.All("RXO")) > 0: // Left there, it would be a dose dropped, or another order's drug.
		return errStray
	}
	return nil
}

func (s *site) checkHeader(header er7.Segment) *problem {
	if p := s.checkProcessingID(header); p != nil {
		return p
	}
	if onAccept, onOutcome := ackConditions(header); onAccept+onOutcome != "" && !wants(cmp.Or(onOutcome, never), false) && !s.readsOutcomes {
		return errUnheard
	}
	if s.unapplied {
		return errUnapplied
	}
	return nil
}

const production = "P"

// checkProcessingID keeps a training message from opening a drawer, or shutting one.
func (s *site) checkProcessingID(header er7.Segment) *problem {
	switch {
	case s.processingID != production:
		return errTestSite
	case valueOf(header, 11).String() != production && !s.thorough:
		return errTestMessage
	}
	return nil
}

// split returns the segments that all the orders share, and each ORC with those after it.
func split(message er7.Message) (head er7.Message, groups []er7.Message) {
	return splitAt("ORC", message)
}

func splitAt(name string, message er7.Message) (head er7.Message, groups []er7.Message) {
	end := len(message)
	for i, segment := range slices.Backward(message) {
		if segment.Name() == name {
			groups, end = append(groups, message[i:end:end]), i
		}
	}
	slices.Reverse(groups)
	return message[:end:end], groups
}

// checkHospital comes before an order's other problems, since a hospital that is misnamed has no vocabulary.
func (s *site) checkHospital(o *order, allow func(hospital string) error) *problem {
	hospital := o.Hospital
	if hospital == "" { // The reading stopped before it, and has said why.
		return nil
	}
	if p := s.explainField(once.CheckName("hospital", hospital)); p != nil {
		return p
	}
	if err := allow(hospital); err != nil && !o.resumes { // The service judges that, since a pharmacist may resume.
		return explainError(err)
	}
	return nil
}

// check foresees each refusal that doesn't depend on the cell's state.
func (s *site) check(o *order, earlier []*order) *problem {
	if p := s.explainField(o.validate()); p != nil {
		return p
	}
	if p := s.bar(o.Hospital); p != nil {
		return p
	}
	if o.repeats(earlier) {
		return errTwice
	}
	return nil
}

func (o *order) validate() (err error) {
	if o.change != nil {
		_, err = o.change.Revision()
	} else {
		_, err = o.Request()
	}
	return err
}

// explainField returns nil unless err is a *once.FieldError, of one of an order's own fields.
func (s *site) explainField(err error) *problem {
	if bad, ok := errors.AsType[*once.FieldError](err); ok {
		text := s.nameOfSource(bad.Field) + " " + bad.Problem
		if bad.Field == "hospital" {
			text += ", unless MSH-4 is the facility of an hl7_site that gives the hospital"
		}
		return final(badField, "malformed", text)
	}
	return nil
}

func (s *site) nameOfSource(field string) string {
	if which := slices.Index(ownNames[:], field); which >= 0 {
		return s.sources[which].name
	}
	return cmp.Or(map[string]string{"prescription": s.sources[ownID].name, "by": "by (ORC-10)"}[field], field)
}
