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
	Why   string
	// Holds says that the sender may want the dose later. An order that was placed is cancelled all the
	// same, since nothing is kept for later. But an id that has no order is left free for one.
	Holds bool
}

// ErrNothingHeld answers a Withdrawal that Holds an id with no order.
var ErrNothingHeld = errors.New("no order has that id, so nothing was stopped: a hold is not kept, and if the order is sent its dose will leave")

// Cancel stops the order that w names, unless that is another patient's or another sender's.
func (s Service) Cancel(ctx context.Context, grant once.Grant, w Withdrawal, wait time.Duration) (*once.Cancellation, error) {
	said := append(particulars(strings.Join(w.Patients, "\n"), w.Origin), strconv.QuoteToASCII(string(w.Names.WithPatient(w.PatientAliases))))
	cancellation, err := s.Withdraw(ctx, grant, once.Withdrawal{
		Tenant: w.Hospital, ID: w.OrderID, Why: w.Why, Holds: w.Holds, Aliases: w.Names.aliases(), Particulars: said,
	}, wait)
	if errors.Is(err, once.ErrNotFound) {
		return nil, ErrNothingHeld
	}
	return cancellation, err
}
