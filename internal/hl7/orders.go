package hl7

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"time"

	"unidose/internal/access"
	"unidose/internal/desk"
	"unidose/internal/er7"
	"unidose/internal/pharmacy"
)

var (
	// Version 2.3 gives an RDE the event O01.
	messageTypes   = []string{"RDE^O11", "RDE^O01", "OMP^O09"}
	versionPattern = regexp.MustCompile(`^2\.[3-8](\.\d)?$`)
	wholeNumber    = regexp.MustCompile(`^\+?(\d+)(?:\.0*)?$`)
)

// read returns a message's orders. If any is malformed or forbidden, then every
// one has a problem, so that the sender can correct the message as a whole.
func (s *site) read(message er7.Message, grant access.Grant) ([]*order, *problem) {
	if refusal := s.checkHeader(message.Header()); refusal != nil {
		return nil, refusal
	}
	head, groups := split(message)
	if len(groups) < 1 || len(groups) > maxOrders {
		return nil, errCount
	}
	// Left there, it would be a dose dropped, or another order's drug.
	if len(head.All("RXE"))+len(head.All("RXO")) > 0 {
		return nil, errStray
	}
	var orders []*order
	for i, group := range groups {
		o := &order{sequence: i + 1}
		o.problem = s.fill(o, slices.Concat(head, group))
		if group[0].Field(1) != "NW" {
			o.problem = errControl
		}
		if o.problem == nil {
			o.problem = s.check(o, orders, grant)
		}
		orders = append(orders, o)
	}
	if slices.ContainsFunc(orders, func(o *order) bool { return o.problem != nil }) {
		for _, o := range orders {
			if o.problem == nil {
				o.problem = errBeside
			}
		}
	}
	return orders, nil
}

func (s *site) checkHeader(header er7.Segment) *problem {
	switch {
	case !slices.Contains(messageTypes, header.Field(9)+"^"+header.Component(9, 2)):
		return errType
	case !versionPattern.MatchString(header.Field(12)):
		return errVersion
	case header.Field(11) != s.processingID: // A training message must not open a drawer.
		return final(wrongProcessing, "unsupported", "MSH-11 must be "+s.processingID)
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

// fill sets an order's fields from the segments that apply to it.
func (s *site) fill(o *order, scope er7.Message) (p *problem) {
	var quantity string
	o.Hospital = s.hospital
	for _, field := range []struct {
		name  string
		value *string
	}{
		{"order_id", &o.OrderID}, {"hospital", &o.Hospital}, {"patient", &o.Patient},
		{"cabinet", &o.Cabinet}, {"drug", &o.Drug}, {"quantity", &quantity},
	} {
		if *field.value != "" {
			continue
		}
		from := s.sources[field.name]
		if *field.value, p = from.find(scope); p != nil {
			return p
		}
		if *field.value == "" {
			return final(missingField, "malformed", from.name+" is required")
		}
	}
	// Whatever is not a whole number becomes one that check refuses.
	if parts := wholeNumber.FindStringSubmatch(quantity); parts != nil {
		o.Quantity, _ = strconv.ParseInt(parts[1], 10, 64)
	}
	return s.date(o, scope)
}

// date leaves an order with no time for the cell to date. It passes on MSH-7, so that a
// message that is replayed after its record was forgotten is too old to be admitted.
func (s *site) date(o *order, scope er7.Message) *problem {
	from, sent := s.sources["ordered_at"], scope.Header().Field(7)
	text, p := from.find(scope)
	if p != nil {
		return p
	}
	if o.Undated = text == ""; o.Undated {
		text, from.name = sent, "MSH-7, for want of "+from.name+","
	}
	zone := s.zone
	if zone == nil {
		// HL7 makes MSH-7's offset the message's. Without one, this gives UTC.
		sentAt, _ := er7.ParseTime(sent, time.UTC)
		zone = sentAt.Location()
	}
	orderedAt, err := er7.ParseTime(text, zone)
	if err != nil {
		return final(badField, "malformed", from.name+" "+err.Error())
	}
	o.OrderedAt = orderedAt.UTC().Format(time.RFC3339Nano)
	return nil
}

// check foresees each refusal that doesn't depend on the cell's state.
func (s *site) check(o *order, earlier []*order, grant access.Grant) *problem {
	_, err := o.Admit()
	if bad, ok := errors.AsType[*pharmacy.FieldError](err); ok {
		return final(badField, "malformed", s.sources[bad.Field].name+" "+bad.Problem)
	}
	if err := desk.Allow(grant, access.Ordering, o.Hospital); err != nil {
		return explainError(err)
	}
	// The second would pass for a resend of the first, and its dose be dropped.
	if slices.ContainsFunc(earlier, func(other *order) bool { return other.Hospital == o.Hospital && other.OrderID == o.OrderID }) {
		return errTwice
	}
	return nil
}
