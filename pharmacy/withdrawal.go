package pharmacy

import (
	"cmp"
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/once"
)

// A Withdrawal is all that a door reads of a message that stops an order.
type Withdrawal struct {
	Hospital, OrderID string
	// Patients has each number that may be the patient's. Unless it is empty, the order's must be among them,
	// or the order must have one of the PatientAliases.
	Patients, PatientAliases []string
	// Drugs has each that it may mean. Unless it is empty, the order's must be among them.
	Drugs []string
	Origin
	Names Names
	// KnownAs has an OtherName for each of its other numbers, by which a dose may name its course. OnlyKnownAs has those
	// of them that no dose shares with its course, as it may a filler's number.
	KnownAs, OnlyKnownAs []string
	// Numbers are what NumbersOf returns, or nil.
	Numbers []string
	Why     string
	// Holds says that the sender may want the dose later. An order that was placed is cancelled all the
	// same, since nothing is kept for later. But an id that has no order is left free for one.
	Holds bool
	// Dated is zero if the message has no date.
	Dated time.Time
	// OnlyIfKnown says that its order may have been placed under another id. Unless this one has an order, it gets once.ErrNotFound.
	OnlyIfKnown bool
	// Naming is as in an Order.
	Naming uint32
	// Status, unless nil, is what it does to a prescription, if it means one.
	Status *Change
}

var (
	// ErrNothingHeld answers a Withdrawal that Holds an id with no order.
	ErrNothingHeld = errors.New("no order has that id, so nothing was stopped: a hold is not kept, and if the order is sent its dose will leave")
	// ErrForgotten answers one whose id has no order, and whose date is past the retention.
	ErrForgotten = errors.New("no order has that id now, and one of that date is no longer kept, so its dose may have been released; nothing was cancelled")
)

// NoOrder is what a door says of a cancellation that is Unknown.
const NoOrder = "no order has that id now, and none will release a dose under it; one whose record has expired may have"

// A Withdrawn is what has come of a withdrawal.
type Withdrawn struct {
	// Prescription is nil unless it meant one that has terms.
	Prescription *Prescription
	// Settled says that no dose that it meant can leave, and Unknown that nothing has the id yet.
	Settled, Unknown bool
}

// Cancel stops the order that w names, and the waiting doses of the course that it names. Given a Status, it holds or stops the
// prescription that it names instead. If neither has come yet it does both. It spares another patient's or another sender's.
func (s Service) Cancel(ctx context.Context, grant once.Grant, w Withdrawal, wait time.Duration) (Withdrawn, error) {
	if w.Status == nil {
		order, err := s.Withdraw(ctx, grant, w.Generic(), wait)
		return w.Outcome(order, nil, err)
	}
	revision, err := w.Status.Revision()
	if err = cmp.Or(s.MayChange(grant, *w.Status), err); err != nil {
		return Withdrawn{}, err
	}
	revision.Wait, revision.SoFar = wait, true
	order, reading, err := prescriptions.Withdraw(ctx, s.Server, grant, w.Generic(), revision, !w.Status.UnlessOrdered)
	if reading == nil {
		return w.Outcome(order, nil, err)
	}
	return w.Outcome(order, ShowPrescription(w.Hospital, w.OrderID, reading), err)
}

// Generic returns the withdrawal of an order, as a cell takes it.
func (w Withdrawal) Generic() once.Withdrawal {
	return once.Withdrawal{
		Tenant: w.Hospital, ID: w.OrderID, Why: w.Why, Particulars: allParticulars(w.Patients, w.Origin, w.Names.WithPatient(w.PatientAliases), w.Drugs),
		Holds: w.Holds, Dated: w.Dated, OnlyIfKnown: w.OnlyIfKnown, ReadBy: w.Naming, KnownAs: w.KnownAs, OnlyKnownAs: w.OnlyKnownAs, Numbers: w.Numbers,
	}
}

// Outcome is given the cell's answer, which has nil for a part that was not meant.
func (w Withdrawal) Outcome(order *once.Cancellation, p *Prescription, err error) (Withdrawn, error) {
	switch {
	case errors.Is(err, once.ErrNotFound) && w.Holds:
		return Withdrawn{}, ErrNothingHeld
	case errors.Is(err, once.ErrTooOld):
		return Withdrawn{}, ErrForgotten
	case err != nil:
		return Withdrawn{}, tooFarAhead("as_of", err)
	}
	withdrawn := Withdrawn{Settled: order == nil || order.Settled, Unknown: order == nil || order.Unknown}
	if p != nil && p.Unsettled { // If it has no terms, a restore has lost them.
		withdrawn.Settled, withdrawn.Unknown = false, false
	}
	if p != nil && p.Terms != nil {
		withdrawn.Prescription, withdrawn.Unknown = p, false
	}
	return withdrawn, nil
}
