package resend

import (
	"context"
	"errors"
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// ErrAliased refuses an order that was placed before it gained the number that is now its id.
var ErrAliased = errors.New("another of this order's numbers is the id of the same order, which may have dispensed, so read that record before ordering anew")

// checkAliases passes an order that has a record under its own id, since it is then not new.
func (r Reading) checkAliases(ctx context.Context, desk Desk, grant once.Grant, o pharmacy.Order) error {
	if o.ResendOnly {
		return nil
	}
	for _, alias := range r.Aliases {
		earlier := o
		if earlier.OrderID, earlier.Namespace = alias.OrderID, alias.Namespace; !earlier.IsNamed() {
			continue
		}
		sendings, err := desk.Sendings(ctx, grant, o.Hospital, alias.OrderID)
		if err != nil && !errors.Is(err, once.ErrNotFound) {
			return err
		}
		if !slices.ContainsFunc(sendings, func(held pharmacy.Request) bool { return agreeButForNumbers(held, earlier) }) {
			continue
		}
		if _, err = desk.Sendings(ctx, grant, o.Hospital, o.OrderID); !errors.Is(err, once.ErrNotFound) {
			return err
		}
		if doubles, err := desk.WouldDouble(ctx, grant, earlier); err != nil {
			return err
		} else if doubles {
			return ErrAliased
		}
	}
	return nil
}

func agreeButForNumbers(held pharmacy.Request, o pharmacy.Order) bool {
	o.Occurrence = fieldsOf(held).Occurrence
	return agree(held, o, 0)
}
