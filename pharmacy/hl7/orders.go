package hl7

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

var (
	// Version 2.3 gives an RDE the event O01.
	messageTypes   = []string{"RDE^O11", "RDE^O01", "OMP^O09"}
	versionPattern = regexp.MustCompile(`^2\.[3-8](\.\d)?$`)
)

var errSkipsSite = final(unknownValue, "unsupported",
	"MSH-4 has no hl7_site, and this hospital has one that takes the order's id from another field: send that site's facility, or give this facility a site of its own")

// read returns a message's orders, and what is wrong with it as a whole. If any order is
// malformed or forbidden, then none is new, so that the sender can correct the message as a whole.
// Its sound cancellations still count.
func (s *site) read(ctx context.Context, message er7.Message, allow func(hospital string) error) (orders []*order, refusal *problem) {
	head, groups := split(message)
	if refusal := checkForm(head, groups); refusal != nil {
		return nil, refusal
	}
	refusal, toRead := s.checkHeader(message.Header()), scopes(head, groups, s.reads)
	if toRead == nil {
		refusal, toRead = errTooWordy, scopes(head, groups, s.namesOrder)
	}
	if err := once.Prepay(ctx, extraWork(message, toRead), keptBytes(message, toRead)); err != nil {
		return nil, explainError(err)
	}
	if toRead == nil {
		return nil, refusal
	}
	shared, flawed := s.digest(head), false
	for i, group := range groups {
		o := &order{sequence: i + 1}
		if slices.Contains(cancelControls, valueOf(group[0], 1).String()) {
			o.problem = cmp.Or(refusal, s.readCancellation(o, group[0], toRead[i]))
			orders, flawed = append(orders, o), flawed || o.problem != nil
			continue
		}
		ownProblem := s.readOrder(o, toRead[i])
		o.problem = ownProblem
		o.Digest = intake.Digest(shared, s.digest(group))
		if !slices.Contains(s.controls, valueOf(group[0], 1).String()) {
			o.problem = final(unknownValue, "unsupported", "ORC-1 must be "+strings.Join(s.controls, " or ")+", or CA or DC to cancel: an order cannot be changed or held here")
		}
		if o.problem = cmp.Or(refusal, o.problem); o.problem == nil {
			o.problem = s.check(o, orders, allow)
		}
		if flawed = flawed || o.problem != nil; o.problem != nil && o.IsNamed() && allow(o.Hospital) == nil && !o.repeats(orders) {
			o.weighRefusal(group[0], ownProblem)
			o.Order = o.reading.Refused(o.Order)
			o.refuseUnlessResent(o.problem)
		}
		orders = append(orders, o)
	}
	for _, o := range orders {
		if sound := o.problem == nil && o.refusal == nil; flawed && sound && !o.cancels {
			o.refuseUnlessResent(errBeside)
		}
	}
	return orders, refusal
}

// checkForm refuses what no site could ever have taken.
func checkForm(head er7.Message, groups []er7.Message) *problem {
	switch header := head.Header(); {
	case !slices.Contains(messageTypes, valueOf(header, 9).String()+"^"+valueOf(header, 9).Part(2).String()):
		return errType
	case !versionPattern.MatchString(valueOf(header, 12).String()):
		return errVersion
	case len(groups) < 1 || len(groups) > maxOrders:
		return errCount
	case len(head.All("RXE"))+len(head.All("RXO")) > 0: // Left there, it would be a dose dropped, or another order's drug.
		return errStray
	}
	return nil
}

func (s *site) checkHeader(header er7.Segment) *problem {
	switch onAccept, onOutcome := ackConditions(header); {
	case valueOf(header, 11).String() != s.processingID: // A training message must not open a drawer.
		return final(wrongProcessing, "unsupported", "MSH-11 must be "+s.processingID)
	case onAccept+onOutcome != "" && !wants(cmp.Or(onOutcome, never), false) && !s.readsOutcomes:
		return errUnheard
	}
	return nil
}

// split returns the segments that all the orders share, and each ORC with those after it.
func split(message er7.Message) (head er7.Message, groups []er7.Message) {
	current := &head
	for _, segment := range message {
		if segment.Name() == "ORC" {
			groups = append(groups, nil)
			current = &groups[len(groups)-1]
		}
		*current = append(*current, segment)
	}
	return head, groups
}

// check foresees each refusal that doesn't depend on the cell's state.
func (s *site) check(o *order, earlier []*order, allow func(hospital string) error) *problem {
	_, err := o.Request()
	if bad, ok := errors.AsType[*once.FieldError](err); ok {
		return final(badField, "malformed", s.sources[bad.Field].name+" "+bad.Problem)
	}
	if err := allow(o.Hospital); err != nil {
		return explainError(err)
	}
	if slices.Contains(s.idsElsewhere, o.Hospital) { // Sent again under that site's facility, it would be a second dose.
		return errSkipsSite
	}
	if o.repeats(earlier) {
		return errTwice
	}
	return nil
}
