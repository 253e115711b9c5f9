package pharmacy

import (
	"context"
	"errors"
	"strings"
	"time"

	"larchfield.example/unidose/once"
)

// A Withdrawal is all that a door reads of a message that stops an order.
type Withdrawal struct {
	Hospital, OrderID string
	// Patients has each number that may be the patient's. Unless it is empty, the order's must be among them.
	Patients []string
	Origin
	// Aliases are the other ids under which its order may have been placed.
	Aliases []Alias
	Why     string
	// Holds says that the sender may want the dose later. An order that was placed is cancelled all the
	// same, since nothing is kept for later. But an id that has no order is left free for one.
	Holds bool
}

// ErrNothingHeld answers a Withdrawal that Holds an id with no order.
var ErrNothingHeld = errors.New("no order has that id, so nothing was stopped: a hold is not kept, and if the order is sent its dose will leave")

// ErrAliasNotStopped answers a Withdrawal whose id has no order, if its order may be the one that an alias has.
var ErrAliasNotStopped = errors.New("no order has that id, but another of this cancellation's numbers is the id of an order that was not stopped: " +
	"if that one is meant, cancel it by that number alone")

// Cancel stops the order that w names, unless that is another patient's or another sender's.
func (s Service) Cancel(ctx context.Context, grant once.Grant, w Withdrawal, wait time.Duration) (*once.Cancellation, error) {
	if w.Holds {
		if _, err := s.Sendings(ctx, grant, w.Hospital, w.OrderID); errors.Is(err, once.ErrNotFound) {
			return nil, ErrNothingHeld
		} else if err != nil {
			return nil, err
		}
	}
	said := particulars(strings.Join(w.Patients, "\n"), w.Origin)
	if s.Terms().Library < 1 {
		said = said[:doorParticular]
	}
	cancellation, err := s.Server.Cancel(ctx, grant, w.Hospital, w.OrderID, w.Why, wait, said...)
	if err != nil {
		return nil, err
	}
	if err := s.checkAliases(ctx, grant, w); err != nil {
		return nil, err
	}
	return cancellation, nil
}

// checkAliases stops no order, since w may have overtaken a next dose that has the first one's id as another number.
func (s Service) checkAliases(ctx context.Context, grant once.Grant, w Withdrawal) error {
	if len(w.Aliases) == 0 {
		return nil
	}
	if _, err := s.Holder(ctx, grant, w.Hospital, w.OrderID); !errors.Is(err, once.ErrNotFound) {
		return err
	}
	for _, alias := range w.Aliases[:min(len(w.Aliases), MaxAliases)] {
		if once.CheckName("order_id", alias.OrderID) != nil {
			continue
		}
		held, err := s.Holder(ctx, grant, w.Hospital, alias.OrderID)
		if errors.Is(err, once.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		said := particulars(strings.Join(w.Patients, "\n"), Origin{Door: w.Door, Sender: w.Sender, Namespace: alias.Namespace})
		if !releasesNothing(held) && !areOfTwoOrders(App.Particulars(held.Request), said) {
			return ErrAliasNotStopped
		}
	}
	return nil
}
