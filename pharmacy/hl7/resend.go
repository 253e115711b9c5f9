package hl7

import (
	"slices"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
	"larchfield.example/unidose/pharmacy/settings"
)

// A site's tables may have changed since a message was first sent, and AE would say that its
// doses had not left. So an order carries a digest of its text, and none is refused before the
// cell has been asked whether it is a resend.

// digest keeps a renewed field if the site reads a part of the order from it. Otherwise a
// second dose that differed only there would get the first one's AA.
func (s *site) digest(segments er7.Message) string {
	var room [usualSegments]string
	texts := room[:0]
	for _, segment := range segments {
		if segment.Name() == "MSH" {
			texts = append(texts, segment.Without(s.renewed...))
		} else {
			texts = append(texts, segment.Without())
		}
	}
	return intake.Digest(texts...)
}

// usualSegments is as many as a message's head, or one of its orders, mostly has at most.
const usualSegments = 16

// readInNoZone reads an order as it was read before the site or its hospital had a time_zone.
func (s *site) readInNoZone(scope er7.Message) pharmacy.Order {
	earlier, o := *s, &order{}
	earlier.inNoZone = true
	earlier.readOrder(o, scope)
	return o.Order
}

// weighRefusal adds to an order's verdict what the reading of its own fields, which ended in
// ownProblem, has not judged. All of that depends on the site or the build, unless the order stops a dose.
func (o *order) weighRefusal(orc er7.Segment, ownProblem *problem) {
	if o.problem == errTooWordy || !o.reading.WasRead() {
		o.reading = resend.Reading{Fields: pharmacy.Order{Origin: pharmacy.Origin{Door: doorName}}}
	}
	switch {
	case !settings.MayAskForADose(valueOf(orc, 1).String(), valueOf(orc, 5).String()):
		o.reading.Flawed = true
	case !o.reading.WasRead() || o.problem != ownProblem && o.problem != errUnlikeSite && o.problem != errUnlikeFHIR:
		o.reading.AddGap(intake.GapWording, intake.Problem{Why: "is refused (" + o.problem.text + ")"})
	}
}

// refuseUnlessResent leaves the order to be placed, but only as a resend.
func (o *order) refuseUnlessResent(refusal *problem) {
	if o.change != nil { // The same text may have placed an order, before its hospital had a profile.
		o.Order, o.change, o.reading.Flawed = o.Unread(), nil, true
	}
	o.ResendOnly, o.refusal, o.problem = true, refusal, nil
}

// repeats reports whether an earlier order of the message has this one's id. This one would
// pass for its resend, and its dose be dropped.
func (o *order) repeats(earlier []*order) bool {
	return slices.ContainsFunc(earlier, func(other *order) bool {
		return other.Hospital == o.Hospital && other.OrderID == o.OrderID && (o.change == nil || other.change == nil)
	})
}
