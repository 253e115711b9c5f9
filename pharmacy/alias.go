package pharmacy

import (
	"context"
	"errors"
	"slices"

	"larchfield.example/unidose/once"
)

// An Alias is a number that would have been the order's id, if the message had lacked the one that is.
type Alias struct{ OrderID, Namespace string }

// MaxAliases bounds the reads that one order costs. A door must refuse a new order that has more.
const MaxAliases = 16

// WouldDouble is for an order that agrees with the record under its id. It reports whether to place it
// under another id might release that record's dose twice. It may return once.ErrCannotTell.
func (s Service) WouldDouble(ctx context.Context, grant once.Grant, o Order) (bool, error) {
	next, err := o.Request()
	if err != nil {
		return false, err
	}
	held, err := s.Holder(ctx, grant, o.Hospital, o.OrderID)
	if errors.Is(err, once.ErrNotFound) { // It has just expired.
		return false, once.ErrUnavailable
	} else if err != nil {
		return false, err
	}
	return wouldDouble(held, next, s.Terms())
}

func wouldDouble(held *once.Record[order], next order, terms *once.Terms) (bool, error) {
	if releasesNothing(held) {
		return false, nil
	}
	err := refuseNextDose(held.Request, next, once.Admission{Latest: held.AdmittedAt.Add(terms.Ahead), Skew: terms.Skew})
	if errors.Is(err, once.ErrTaken) { // Their times show that they are two doses.
		return false, nil
	}
	return true, err
}

// releasesNothing reports whether no dose has left for the order, and none can, even by an override.
func releasesNothing(r *once.Record[order]) bool {
	switch {
	case r.Incidents > 0:
		return false
	case r.State == Rejected:
		return !slices.Contains(App.Overridable, r.Reason)
	}
	return r.State == Failed
}
