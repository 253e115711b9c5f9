package resend

import (
	"cmp"
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// A message's id may be a prescription's or an order's, at any hospital, since the JSON door needs no profile. This file is what both doors do about that.

// A Prescriber is what that needs of a Service.
type Prescriber interface {
	Desk
	Change(ctx context.Context, grant once.Grant, change pharmacy.Change, wait time.Duration) (*pharmacy.Prescription, error)
	Cancel(ctx context.Context, grant once.Grant, withdrawal pharmacy.Withdrawal, wait time.Duration) (*once.Cancellation, error)
}

var (
	// ErrIsAnOrder refuses a resumption or a prescription for one dose, unless its message is the resend of that order.
	ErrIsAnOrder = errors.New("its id is that of an order, which can be neither resumed nor prescribed anew")
	// ErrUndatedHold answers a hold whose id has only a cancellation. That does not keep a prescription from having the id.
	ErrUndatedHold = errors.New("no order has that id, and a prescription is held only by a message that has a date; nothing was stopped")
	// ErrStillHeld answers a resumption that can never take effect.
	ErrStillHeld = errors.New("the prescription is still held, since its hold has the same time as this message: date each change later than the last")
)

// TermsOf returns those of a prescription that a door has read as an order.
func TermsOf(o pharmacy.Order, course intake.Course, asOf string) *pharmacy.Terms {
	return &pharmacy.Terms{
		Patient: o.Patient, Drug: o.Drug, Quantity: o.Quantity, AsOf: asOf,
		Start: course.Start.UTC().Format(time.RFC3339Nano), End: course.End.UTC().Format(time.RFC3339Nano),
		EveryS: pharmacy.Limit(course.Every / time.Second), EarlyS: int64(course.Early / time.Second), MaxDoses: pharmacy.Limit(course.MaxDoses),
	}
}

// Prescribe is Service.Change. It may also return ErrIsAnOrder or ErrStillHeld.
func Prescribe(ctx context.Context, desk Prescriber, grant once.Grant, c pharmacy.Change, wait time.Duration) (*pharmacy.Prescription, error) {
	if c.Terms != nil && c.Terms.MaxDoses == 1 {
		if err := reserveID(ctx, desk, grant, c); err != nil {
			return nil, err
		}
	}
	p, err := desk.Change(ctx, grant, c, wait)
	switch {
	case err != nil:
		return nil, err
	case p.Terms == nil: // The hold may have been of a dose, which that cancelled for good.
		return p, refuseOrders(ctx, desk, grant, c)
	case tiesWithHold(c.Status, p):
		return nil, ErrStillHeld
	}
	return p, nil
}

// reserveID is for a prescription of one dose, whose message releases that dose wherever its hospital has no profile:
// before the key was set, or at a replica whose file lacks it. So its id must have no order, now or later.
func reserveID(ctx context.Context, desk Prescriber, grant once.Grant, c pharmacy.Change) error {
	if err := refuseOrders(ctx, desk, grant, c); err != nil { // One that waits is not to be cancelled.
		return err
	}
	barred, err := desk.Cancel(ctx, grant, pharmacy.Withdrawal{Hospital: c.Hospital, OrderID: c.ID, Why: "the id is a prescription's, so no order may have it"}, 0)
	if errors.Is(err, once.ErrTooLate) || err == nil && !barred.Unknown {
		return ErrIsAnOrder
	}
	return err
}

func refuseOrders(ctx context.Context, desk Desk, grant once.Grant, c pharmacy.Change) error {
	_, err := desk.Holder(ctx, grant, c.Hospital, c.ID)
	if errors.Is(err, once.ErrNotFound) {
		return nil
	}
	return cmp.Or(err, ErrIsAnOrder)
}

func tiesWithHold(said *pharmacy.Status, p *pharmacy.Prescription) bool {
	if said == nil || said.Status != pharmacy.Active || p.Status != pharmacy.Held || !p.HeldSinceRestore.IsZero() {
		return false
	}
	held, _ := pharmacy.ParseDate(p.StatusAsOf)
	resumed, _ := pharmacy.ParseDate(said.AsOf)
	return resumed.Equal(held)
}

// StatusOf returns what a withdrawal does to the prescription that has its id. Only a stop may have an empty asOf.
func StatusOf(w pharmacy.Withdrawal, asOf string) *pharmacy.Change {
	status := &pharmacy.Status{Status: pharmacy.Stopped, AsOf: asOf, Why: w.Why}
	if w.Holds {
		status.Status = pharmacy.Held
	} else if asOf == "" {
		status.AsOf = pharmacy.Undated
	}
	change := &pharmacy.Change{Hospital: w.Hospital, ID: w.OrderID, Status: status}
	if len(w.PatientAliases) == 0 { // A prescription keeps only the hospital's own number.
		change.Patients = w.Patients
	}
	return change
}

// StatusUnlessOrdered is StatusOf for a withdrawal that is taken for an order's first: one at a hospital with no profile, or one that
// says that it is a dose's. A stop of that last kind is not kept for terms that come later. It returns nil for a hold with an empty asOf.
func StatusUnlessOrdered(w pharmacy.Withdrawal, asOf string, isOfDose bool) *pharmacy.Change {
	if !w.Holds {
		asOf = "" // No date is then a reason to refuse it.
	} else if asOf == "" {
		return nil
	}
	change := StatusOf(w, asOf)
	change.UnlessOrdered, change.OnlyIfPrescribed = true, isOfDose
	return change
}

// A Withdrawn is what has come of a withdrawal.
type Withdrawn struct {
	// Prescription is nil unless one with terms has the id.
	Prescription *pharmacy.Prescription
	// Settled says that no dose can leave under the id, and Unknown that nothing has it yet.
	Settled, Unknown bool
}

// Withdraw cancels an order. Given a status, it holds or stops the prescription that has the id instead. If
// neither has come yet it does both, since either may follow.
func Withdraw(ctx context.Context, desk Prescriber, grant once.Grant, w pharmacy.Withdrawal, status *pharmacy.Change, wait time.Duration) (Withdrawn, error) {
	if status != nil && status.UnlessOrdered {
		return withdrawOrderFirst(ctx, desk, grant, w, *status, wait)
	}
	withdrawn, err := withdraw(ctx, desk, grant, w, status, wait)
	if withdrawn.Unknown && w.Holds && status == nil {
		return Withdrawn{}, ErrUndatedHold
	}
	return withdrawn, err
}

func withdraw(ctx context.Context, desk Prescriber, grant once.Grant, w pharmacy.Withdrawal, status *pharmacy.Change, wait time.Duration) (Withdrawn, error) {
	if status != nil {
		switch p, err := desk.Change(ctx, grant, *status, wait); {
		case err != nil:
			return Withdrawn{}, err
		case p.Terms != nil:
			return Withdrawn{Prescription: p, Settled: !p.Unsettled}, nil
		case p.Unsettled: // A restore has lost its terms.
			return Withdrawn{}, nil
		}
	}
	cancellation, err := desk.Cancel(ctx, grant, w, wait)
	switch {
	case isRefusedForNoOrder(err) && status != nil && !w.OnlyIfKnown:
		return Withdrawn{Settled: true, Unknown: true}, nil
	case err != nil:
		return Withdrawn{}, err
	}
	return Withdrawn{Settled: cancellation.Settled, Unknown: cancellation.Unknown}, nil
}

func isRefusedForNoOrder(err error) bool {
	return errors.Is(err, pharmacy.ErrNothingHeld) || errors.Is(err, pharmacy.ErrForgotten)
}

// withdrawOrderFirst cancels an order. If the id has none, it holds or stops this patient's prescription that has it.
func withdrawOrderFirst(ctx context.Context, desk Prescriber, grant once.Grant, w pharmacy.Withdrawal, status pharmacy.Change, wait time.Duration) (Withdrawn, error) {
	order, refusal := withdraw(ctx, desk, grant, w, nil, wait)
	if !order.Unknown && !isRefusedForNoOrder(refusal) {
		return order, refusal
	}
	status.OnlyIfPrescribed = status.OnlyIfPrescribed || refusal != nil // What is refused changes nothing.
	p, err := desk.Change(ctx, grant, status, wait)
	switch _, conflicts := errors.AsType[*once.ConflictError](err); {
	case conflicts && (refusal != nil || !w.Holds): // A stop conflicts only if it is another patient's.
		return order, refusal
	case err != nil:
		return Withdrawn{}, err
	case p.Terms == nil:
		order.Settled = order.Settled && !p.Unsettled
		return order, refusal
	}
	return Withdrawn{Prescription: p, Settled: (order.Settled || refusal != nil) && !p.Unsettled}, nil
}
