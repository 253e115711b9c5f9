package hl7

import (
	"slices"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// A site's tables may have changed since a message was first sent, and AE would say that its
// doses had not left. So an order carries a digest of its text, and none is refused before the
// cell has been asked whether it is a resend.

// renewed are the fields of MSH that a resend may change: its time, token and control id.
var renewed = []int{7, 8, 10}

// digest keeps a renewed field if the site reads a part of the order from it. Otherwise a
// second dose that differed only there would get the first one's AA.
func (s *site) digest(segments er7.Message) string {
	texts := make([]string, len(segments))
	for i, segment := range segments {
		if texts[i] = segment.Without(); segment.Name() == "MSH" {
			texts[i] = segment.Without(slices.DeleteFunc(slices.Clone(renewed), s.readsFromHeader)...)
		}
	}
	return intake.Digest(texts...)
}

func (s *site) readsFromHeader(field int) bool {
	return s.readsFrom(func(path er7.Path) bool { return path.Segment == "MSH" && path.Field == field })
}

// readsFrom reports whether any of an order's own fields may be at such a path.
func (s *site) readsFrom(matches func(er7.Path) bool) bool {
	for _, from := range s.sources {
		if slices.ContainsFunc(from.paths, matches) {
			return true
		}
	}
	return false
}

// readFormerly reads an order as a build of format 7 did. That needed no time_zone, so the site's may be newer.
func (s *site) readFormerly(scope er7.Message) (orders []pharmacy.Order) {
	for _, zone := range slices.Compact([]*time.Location{s.zone, nil}) {
		former, o := *s, &order{}
		former.zone, former.former = zone, true
		former.readOrder(o, scope)
		orders = append(orders, o.Order)
	}
	return orders
}

// refuseUnlessResent leaves the order to be placed, but only as a resend.
func (o *order) refuseUnlessResent(refusal *problem) {
	o.ResendOnly, o.refusal, o.problem = true, refusal, nil
}

// repeats reports whether an earlier order of the message has this one's id. This one would
// pass for its resend, and its dose be dropped.
func (o *order) repeats(earlier []*order) bool {
	return slices.ContainsFunc(earlier, func(other *order) bool { return other.Hospital == o.Hospital && other.OrderID == o.OrderID })
}
