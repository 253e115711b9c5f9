// Package resend is how the HL7 and FHIR doors place an order whose id may have a record.
//
// A message whose id has a record is its resend, or another order, or we can't tell. The cell
// decides by the digest of the text, or by equal fields. But the record may have been made by other
// settings or another build, and have no digest from this door: a restore rebuilt it, it came through
// another door, or a disk of format 7 brought it. So before a door says that an id is taken, it looks at the record.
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

// CannotTell says that a message may be the resend of the order that has its id, so any final answer
// might be false. Its Where is empty if the problem is the whole message's.
type CannotTell struct{ intake.Problem }

func (c *CannotTell) Error() string {
	return c.Why + "; its id is that of an order which may have dispensed, and as things are set it can't be told whether this is the same order: " +
		"send this again if a setting was wrong, and read the order's record before ordering anew"
}

var errOtherZone = &CannotTell{intake.Problem{Why: "has a time with no offset, and agrees with a record only if time_zone was set otherwise when that was made"}}

var errRemapped = &CannotTell{intake.Problem{Why: "differs from a record that a restore rebuilt only in a cabinet, a drug, a quantity or a choice of the patient's number that the vocabulary gives"}}

var errEarlierBuild = &CannotTell{intake.Problem{Why: "differs only in its period, its sender or its other numbers from a record that an earlier build made, which may have read those otherwise"}}

// A Desk is what a Reading needs of a Service.
type Desk interface {
	Place(ctx context.Context, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error)
	Sendings(ctx context.Context, grant once.Grant, hospital, orderID string) ([]pharmacy.Request, error)
	Holder(ctx context.Context, grant once.Grant, hospital, orderID string) (*once.Record[pharmacy.Request], error)
	IsOvertaken(ctx context.Context, grant once.Grant, hospital, orderID string, since time.Time) (bool, error)
}

// A Reading is all that a door made of one order in a message, even if it refuses that.
type Reading struct {
	Fields pharmacy.Order
	intake.Verdict
	// InNoZone reads the same text as it was read before a time_zone was set. It is nil if the text was not
	// read at all, and Fields then has only the door.
	InNoZone func() pharmacy.Order
}

// WasRead reports whether the door got as far as the order's fields.
func (r Reading) WasRead() bool { return r.InNoZone != nil }

// Refused returns what to place for an order that the door refuses unless it is a resend.
func (r Reading) Refused(o pharmacy.Order) pharmacy.Order {
	if r.WasRead() && r.Comparable() {
		return o.AsResend()
	}
	return o.Unread()
}

// Place is Service.Place for the order that came of this reading. It may also return a *CannotTell.
func (r Reading) Place(ctx context.Context, desk Desk, grant once.Grant, o pharmacy.Order, wait time.Duration) (*pharmacy.Record, error) {
	record, err := desk.Place(ctx, grant, o, wait)
	if err != nil {
		return r.Reconsider(ctx, desk, grant, o, wait, err)
	}
	return record, nil
}

// Reconsider is the rest of Place, for an order that the cell has answered with err.
func (r Reading) Reconsider(ctx context.Context, desk Desk, grant once.Grant, o pharmacy.Order, wait time.Duration, err error) (*pharmacy.Record, error) {
	if !errors.Is(err, once.ErrTaken) || r.Flawed {
		return nil, err
	}
	sendings, readErr := desk.Sendings(ctx, grant, o.Hospital, o.OrderID)
	if errors.Is(readErr, once.ErrNotFound) { // The id is held with no record, or that has just expired.
		return nil, err
	} else if readErr != nil {
		return nil, readErr
	}
	// As in the cell, an earlier sending through this door is the only one that counts.
	i := slices.IndexFunc(sendings, func(s pharmacy.Request) bool { return fieldsOf(s).Door == r.Fields.Door })
	if i < 0 {
		if alike, oneDate := withHeldEnd(o, sendings); oneDate {
			return desk.Place(ctx, grant, alike.AsResend(), wait)
		}
		if r.Gaps != 0 && !slices.ContainsFunc(sendings, r.differsFrom) {
			return nil, &CannotTell{r.FirstGap}
		}
		if len(sendings) == 1 && r.differsOnlyByTables(sendings[0]) {
			return nil, errRemapped
		}
		return nil, err
	}
	isResend, unsure := r.compare(sendings[i])
	switch {
	case isResend:
		return desk.Place(ctx, grant, sendings[i].Order(o.Hospital, o.OrderID).AsResend(), wait)
	case unsure != nil:
		return nil, unsure
	}
	return nil, err
}

// differsOnlyByTables reports whether a rebuilt order may have come of this message, before a table was changed.
func (r Reading) differsOnlyByTables(held pharmacy.Request) bool {
	if !held.IsRebuilt() || agree(held, r.Fields, r.Gaps) {
		return false
	}
	earlier, kept := r.Fields, fieldsOf(held)
	if r.Translated.Has(intake.GapAmount) {
		earlier.Quantity = kept.Quantity
	}
	if slices.Contains(r.PatientNumbers, kept.Patient) {
		earlier.Patient = kept.Patient
	}
	return agree(held, earlier, r.Gaps|r.Translated)
}

// differsFrom reports whether the message is another order, whatever its gaps hide.
func (r Reading) differsFrom(held pharmacy.Request) bool {
	gaps := r.Gaps
	if !held.IsRebuilt() { // It came through another door, and no setting would let this one take a message with no date.
		gaps &^= intake.GapDate
	}
	return r.WasRead() && !agree(held, r.Fields, gaps)
}

// compare holds the message against an earlier sending through its own door.
func (r Reading) compare(held pharmacy.Request) (isResend bool, unsure *CannotTell) {
	switch {
	case !held.HasDigest():
		return r.compareInFormat7(held)
	case !r.WasRead(), !r.Comparable(): // It is of another text, so no name that was lost could make the two one message.
		return false, nil
	case !r.agreesInItsDose(held, 0):
		return false, nil
	case held.Edition() != intake.Edition:
		return false, errEarlierBuild
	case agree(held, r.InNoZone(), 0):
		return false, errOtherZone
	}
	return false, nil
}

// compareInFormat7 is compare for a record that has no digest of its text.
func (r Reading) compareInFormat7(held pharmacy.Request) (isResend bool, unsure *CannotTell) {
	fields := r.Fields
	fields.Occurrence = r.OccurrenceInFormat7()
	switch {
	case !r.WasRead():
		return false, &CannotTell{r.FirstGap}
	case !r.Gaps.Has(intake.GapAmount|intake.GapWording) && agree(held, fields, r.Gaps&intake.GapDate): // That build dated an order that had no date.
		return true, nil
	case !r.agreesInItsDose(held, r.Gaps):
		return false, nil
	case r.Gaps != 0:
		return false, &CannotTell{r.FirstGap}
	}
	return false, errEarlierBuild
}

// agreesInItsDose compares only what every build read alike: the patient, the bin, the quantity and the date.
func (r Reading) agreesInItsDose(held pharmacy.Request, gaps intake.Gap) bool {
	fields := r.Fields
	fields.Origin = fieldsOf(held).Origin
	if !agree(held, fields, gaps|intake.GapZone) {
		return false
	}
	kept := fieldsOf(held).OrderedAt
	return gaps.Has(intake.GapZone|intake.GapDate) || mayBeOneDate(kept, fields.OrderedAt) || mayBeOneDate(kept, r.InNoZone().OrderedAt)
}

// mayBeOneDate allows for the hour that the clocks show twice.
func mayBeOneDate(some, other string) bool {
	a, _ := pharmacy.ParseDate(some)
	b, _ := pharmacy.ParseDate(other)
	return a.Equal(b) || a.Sub(b).Abs() == time.Hour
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
	if gaps.Has(intake.GapZone | intake.GapDate) {
		p.OrderedAt = o.OrderedAt
	}
	if gaps.Has(intake.GapZone) {
		p.Validity = o.Validity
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
