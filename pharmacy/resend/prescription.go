package resend

import (
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// A message's id may be a prescription's or an order's, at any hospital, since the JSON door needs no profile. The cell finds which,
// in one command. This file has what both doors tell it.

// A Prescriber is what that needs of a Service.
type Prescriber interface {
	Desk
	Change(ctx context.Context, grant once.Grant, change pharmacy.Change, wait time.Duration) (*pharmacy.Prescription, error)
	Cancel(ctx context.Context, grant once.Grant, withdrawal pharmacy.Withdrawal, wait time.Duration) (Withdrawn, error)
}

// These are what a door may be told, besides the errors of a Service.
var (
	ErrIsAnOrder, ErrStillHeld = pharmacy.ErrIsAnOrder, pharmacy.ErrStillHeld
	// ErrUndatedHold answers a hold whose id has only a cancellation. That does not keep a prescription from having the id.
	ErrUndatedHold = errors.New("no order has that id, and a prescription is held only by a message that has a date; nothing was stopped")
)

// ChangeOf returns the terms of a prescription that a door has read as an order, with all that says whose they are.
func ChangeOf(o pharmacy.Order, course intake.Course, asOf string) *pharmacy.Change {
	return &pharmacy.Change{
		Hospital: o.Hospital, ID: o.OrderID, Terms: TermsOf(o, course, asOf), Origin: o.Origin, Names: o.Names,
		Wording: pharmacy.Wording{Begins: course.Begins, Until: course.Until, Lasts: course.Lasts},
	}
}

// TermsOf returns those of a prescription that a door has read as an order.
func TermsOf(o pharmacy.Order, course intake.Course, asOf string) *pharmacy.Terms {
	return &pharmacy.Terms{
		Patient: o.Patient, Drug: o.Drug, Quantity: o.Quantity, AsOf: asOf,
		Start: course.Start.UTC().Format(time.RFC3339Nano), End: course.End.UTC().Format(time.RFC3339Nano),
		EveryS: pharmacy.Limit(course.Every / time.Second), EarlyS: int64(course.Early / time.Second), MaxDoses: pharmacy.Limit(course.MaxDoses),
	}
}

// Prescribe is Service.Change. It may also return ErrIsAnOrder or ErrStillHeld, which change nothing.
func Prescribe(ctx context.Context, desk Prescriber, grant once.Grant, c pharmacy.Change, wait time.Duration) (*pharmacy.Prescription, error) {
	c.MayBeADose = true
	return desk.Change(ctx, grant, c, wait)
}

// StatusOf returns what a withdrawal does to the prescription that has its id. Only a stop may have an empty asOf.
func StatusOf(w pharmacy.Withdrawal, asOf string) *pharmacy.Change {
	status := &pharmacy.Status{Status: pharmacy.Stopped, AsOf: asOf, Why: w.Why}
	if w.Holds {
		status.Status = pharmacy.Held
	} else if asOf == "" {
		status.AsOf = pharmacy.Undated
	}
	return &pharmacy.Change{
		Hospital: w.Hospital, ID: w.OrderID, Status: status,
		Patients: w.Patients, Drugs: w.Drugs, Origin: w.Origin, Names: w.Names.WithPatient(w.PatientAliases),
	}
}

// StatusUnlessOrdered is StatusOf for a withdrawal that is taken for an order's first: one at a hospital with no profile, or one that
// says that it is a dose's. A stop of that last kind is not kept for terms that come later, nor is one that lacks the hospital's
// own number for its patient. It returns nil for a hold with an empty asOf.
func StatusUnlessOrdered(w pharmacy.Withdrawal, asOf string, isOfDose bool) *pharmacy.Change {
	if !w.Holds {
		asOf = "" // No date is then a reason to refuse it.
	} else if asOf == "" {
		return nil
	}
	change := StatusOf(w, asOf)
	change.UnlessOrdered, change.OnlyIfPrescribed = true, isOfDose || len(w.PatientAliases) > 0
	return change
}

// A Withdrawn is what has come of a withdrawal.
type Withdrawn = pharmacy.Withdrawn

// Withdraw is Service.Cancel, with that status, which may be nil. It may also return ErrUndatedHold.
func Withdraw(ctx context.Context, desk Prescriber, grant once.Grant, w pharmacy.Withdrawal, status *pharmacy.Change, wait time.Duration) (Withdrawn, error) {
	w.Status = status
	withdrawn, err := desk.Cancel(ctx, grant, w, wait)
	if withdrawn.Unknown && w.Holds && status == nil {
		return Withdrawn{}, ErrUndatedHold
	}
	return withdrawn, err
}
