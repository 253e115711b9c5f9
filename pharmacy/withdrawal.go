package pharmacy

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/once"
)

// A Withdrawal is all that a door reads of a message that stops an order.
type Withdrawal struct {
	Hospital, OrderID string
	// Patients has each number that may be the patient's. Unless it is empty, the order's must be among them,
	// or the order must have one of the PatientAliases.
	Patients, PatientAliases []string
	Origin
	Names Names
	// KnownAs has an OtherName for each of its other numbers, by which a dose may name its course.
	KnownAs []string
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
}

var (
	// ErrNothingHeld answers a Withdrawal that Holds an id with no order.
	ErrNothingHeld = errors.New("no order has that id, so nothing was stopped: a hold is not kept, and if the order is sent its dose will leave")
	// ErrForgotten answers one whose id has no order, and whose date is past the retention.
	ErrForgotten = errors.New("no order has that id now, and one of that date is no longer kept, so its dose may have been released; nothing was cancelled")
)

// NoOrder is what a door says of a cancellation that is Unknown.
const NoOrder = "no order has that id now, and none will release a dose under it; one whose record has expired may have"

// Cancel stops the order that w names, and the waiting doses of the course that it names. It spares another patient's or another sender's.
func (s Service) Cancel(ctx context.Context, grant once.Grant, w Withdrawal, wait time.Duration) (*once.Cancellation, error) {
	said := append(particulars(strings.Join(w.Patients, "\n"), w.Origin), strconv.QuoteToASCII(string(w.Names.WithPatient(w.PatientAliases))))
	cancellation, err := s.Withdraw(ctx, grant, once.Withdrawal{
		Tenant: w.Hospital, ID: w.OrderID, Why: w.Why, Particulars: said,
		Holds: w.Holds, Dated: w.Dated, OnlyIfKnown: w.OnlyIfKnown, ReadBy: w.Naming, KnownAs: w.KnownAs,
	}, wait)
	switch {
	case errors.Is(err, once.ErrNotFound) && w.Holds:
		return nil, ErrNothingHeld
	case errors.Is(err, once.ErrTooOld):
		return nil, ErrForgotten
	}
	return cancellation, err
}
