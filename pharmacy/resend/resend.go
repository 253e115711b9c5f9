// Package resend is how the HL7 and FHIR doors place an order whose id may have a record.
//
// A message whose id has a record is its resend, or another order, or we can't tell. The cell
// decides by the digest of the text, or by equal fields. That is not enough where the record has
// no digest from this door: a restore rebuilt it, it came through another door, or a disk of
// format 7 brought it. So before a door says that such an order is taken, it looks at the record.
package resend

import (
	"context"
	"errors"
	"slices"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// ErrCannotTell says that only settings which the site lacks could show whether a message is the
// resend of the order that has its id. Any final answer might be false.
var ErrCannotTell = errors.New("its id is that of an order which may have dispensed, and only that setting can tell whether this is the same order: " +
	"send this again once the setting is right, and read the order's record before ordering anew")

// A Desk is what a Reading needs of a Service.
type Desk interface {
	Place(ctx context.Context, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error)
	Sendings(ctx context.Context, grant once.Grant, hospital, orderID string) ([]pharmacy.Request, error)
}

// A Reading is all that a door made of one order in a message, even if it refuses that.
type Reading struct {
	Fields pharmacy.Order
	intake.Verdict
	// Former returns each way in which a build of format 7 may have read the same text. It is
	// nil if the text was not read to its end.
	Former func() []pharmacy.Order
}

// Refused returns what to place for an order that the door refuses unless it is a resend.
func (r Reading) Refused(o pharmacy.Order) pharmacy.Order {
	if r.Former != nil && r.Comparable() {
		return o.AsResend()
	}
	return o.Unread()
}

// Place is Service.Place for the order that came of this reading. It may also return ErrCannotTell.
func (r Reading) Place(ctx context.Context, desk Desk, grant once.Grant, o pharmacy.Order, wait time.Duration) (*pharmacy.Record, error) {
	record, err := desk.Place(ctx, grant, o, wait)
	if !errors.Is(err, once.ErrTaken) || r.Former == nil || r.Flawed {
		return record, err
	}
	sendings, readErr := desk.Sendings(ctx, grant, o.Hospital, o.OrderID)
	if errors.Is(readErr, once.ErrNotFound) { // The id is held with no record, or that has just expired.
		return nil, err
	} else if readErr != nil {
		return nil, readErr
	}
	// As in the cell, an earlier sending through this door is the only one that counts.
	i := slices.IndexFunc(sendings, func(s pharmacy.Request) bool { return fieldsOf(s).Door == r.Fields.Door })
	switch {
	case i < 0:
		if r.Gaps != 0 && !slices.ContainsFunc(sendings, func(s pharmacy.Request) bool { return !agree(s, r.Fields, r.Gaps) }) {
			return nil, ErrCannotTell
		}
	case !sendings[i].HasDigest():
		switch held := sendings[i]; {
		case !r.Gaps.Has(intake.GapAmount|intake.GapWording) && r.formerlyGave(held, 0):
			return desk.Place(ctx, grant, held.Order(o.Hospital, o.OrderID).AsResend(), wait)
		case r.formerlyGave(held, r.Gaps):
			return nil, ErrCannotTell
		}
	}
	return nil, err
}

// formerlyGave reports whether a build of format 7 may have made that order of this text.
func (r Reading) formerlyGave(held pharmacy.Request, gaps intake.Gap) bool {
	return slices.ContainsFunc(r.Former(), func(o pharmacy.Order) bool {
		if o.OrderedAt == "" { // That build dated it.
			o.OrderedAt = fieldsOf(held).OrderedAt
		}
		return agree(held, o, gaps)
	})
}

func fieldsOf(held pharmacy.Request) pharmacy.Order { return held.Order("", "") }

// agree reports whether p would be the held order's resend, if what the gaps hide were the same.
func agree(held pharmacy.Request, p pharmacy.Order, gaps intake.Gap) bool {
	o := fieldsOf(held)
	if gaps.Has(intake.GapPatient) {
		p.Patient = o.Patient
	}
	if gaps.Has(intake.GapCabinet) {
		p.Cabinet = o.Cabinet
	}
	if gaps.Has(intake.GapDrug) {
		p.Drug = o.Drug
	}
	if gaps.Has(intake.GapZone) {
		p.OrderedAt, p.Validity = o.OrderedAt, o.Validity
	}
	if gaps.Has(intake.GapZone | intake.GapAmount) { // It has the other starts, and any part of an item.
		p.Occurrence = o.Occurrence
	}
	if p.Quantity == 0 { // Any other problem with it is a flaw.
		p.Quantity = o.Quantity
	}
	request, err := p.Request()
	return err == nil && held.IsResentBy(request)
}
