package hl7

import (
	"context"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// A cancellation is read only as far as it says which order is meant. The rest describes a dose
// that is no longer wanted, and to refuse the message for that would let the dose leave.

// cancelControls are the codes of HL7's table 0119 that ask to cancel and to discontinue.
var cancelControls = []string{"CA", "DC"}

var errUnsettled = &problem{
	condition: otherError, reason: "pending", again: true, admitted: true,
	text: "the cancellation is stored, but the cabinet may be releasing the dose; send the message again to find out",
}

// readCancellation fills in what names the order, or returns the first problem with that.
func (s *site) readCancellation(o *order, orc er7.Segment, scope er7.Message) *problem {
	o.cancels, o.why = true, intake.Why("ORC-1 is "+valueOf(orc, 1).String(), strings.Join(wordings(valueOf(orc, 16)), " "))
	r, p := s.readNames(o, scope)
	if p != nil {
		return p
	}
	r.checkFields(scope.Header(), segments[0].fields)
	switch r.readOrigin(); {
	case len(r.Problems) > 0:
		return explainProblem(r.Problems[0])
	case slices.Contains(s.idsElsewhere, o.Hospital):
		return errSkipsSite
	}
	return nil
}

// cancellationsFirst keeps a cancellation from waiting behind an order that the cell has no room for.
func cancellationsFirst(orders []*order) []*order {
	var cancellations, others []*order
	for _, o := range orders {
		if o.cancels {
			cancellations = append(cancellations, o)
		} else {
			others = append(others, o)
		}
	}
	return append(cancellations, others...)
}

// cancel sets the order's problem, unless it returns an error.
func (x *exchange) cancel(ctx context.Context, o *order, wait time.Duration) error {
	cancellation, err := x.service.Cancel(ctx, x.grant, o.Order, o.why, wait)
	if err == nil {
		if o.problem = nil; !cancellation.Settled {
			o.problem = errUnsettled
		}
	}
	return err
}
