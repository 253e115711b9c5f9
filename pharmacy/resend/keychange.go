package resend

import (
	"context"
	"errors"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// One key names an order, and only its id finds it. After a cell has changed that key, a message from before
// the change may be about an order that has another id. So it places nothing, and cancels no id that is free.

// ErrKeyChanged refuses such a message.
var ErrKeyChanged = errors.New("the setting that gives an order its id has been changed, and this message is from before that or from just after. " +
	"It placed and stopped nothing, but its order may have dispensed under its former id: read or cancel that one, and date a new order later")

// An ID is all that names an order. Its OrderID is empty if the message lacks one.
type ID struct{ Hospital, OrderID string }

// A Former is what a key that the cell has replaced makes of a message.
type Former struct {
	once.Agreed
	ID ID
	// Others are the message's other numbers, if the cell then knew an order by those too.
	Others []string
}

// maxOthers is as many as a cell of format 12 knew an order by.
const maxOthers = 16

// MayHaveAnotherID reports whether an order must be refused unless its id has a record.
func MayHaveAnotherID(ctx context.Context, desk Desk, grant once.Grant, o pharmacy.Order, formers []Former) (bool, error) {
	date, _ := pharmacy.ParseDate(o.OrderedAt) // One that has none may be of any.
	for _, former := range formers {
		if date.After(former.LatestDate) {
			continue
		}
		if former.ID != (ID{o.Hospital, o.OrderID}) {
			return true, nil
		}
		for _, other := range former.besides(former.ID) {
			if found, err := former.namedOrCancelled(ctx, desk, grant, other); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}

// HeedFormerKeys keeps a cancellation from being accepted while its order goes on under another id. It may return ErrKeyChanged.
func HeedFormerKeys(ctx context.Context, desk Desk, grant once.Grant, w *pharmacy.Withdrawal, formers []Former) error {
	id := ID{w.Hospital, w.OrderID}
	for _, former := range formers {
		found, err := former.findsAnother(ctx, desk, grant, id) // The date may be the cancellation's own, and not its order's.
		if err != nil {
			return err
		}
		isFromBefore := former.ID != id && !w.Dated.After(former.LatestDate)
		if found || isFromBefore {
			w.OnlyIfKnown = true
		}
		if former.ID == id || former.ID.OrderID == "" {
			continue
		}
		switch isAnothers, err := former.Named(ctx, desk, grant, id); {
		case err != nil:
			return err
		case isAnothers:
			return ErrKeyChanged
		}
	}
	return nil
}

// findsAnother reports whether the former key could have found an order by the message, other than the one with that id.
func (f Former) findsAnother(ctx context.Context, desk Desk, grant once.Grant, id ID) (bool, error) {
	for _, other := range f.besides(id) {
		if found, err := f.Named(ctx, desk, grant, other); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// besides returns all that the former key knew the message by, other than that id.
func (f Former) besides(id ID) (others []ID) {
	for _, number := range append([]string{f.ID.OrderID}, f.Others[:min(len(f.Others), maxOthers)]...) {
		if other := (ID{f.ID.Hospital, number}); other != id {
			others = append(others, other)
		}
	}
	return others
}

// namedOrCancelled is Named, but also counts a cancellation from before the change that waits for its order.
func (f Former) namedOrCancelled(ctx context.Context, desk Desk, grant once.Grant, id ID) (bool, error) {
	if found, err := f.Named(ctx, desk, grant, id); found || err != nil {
		return found, err
	}
	overtaken, err := desk.IsOvertaken(ctx, grant, id.Hospital, id.OrderID, f.Until)
	if isNotHere(err) {
		return false, nil
	}
	return overtaken, err
}

// Named reports whether this cell has an order with the id from before the change, which the sender could have placed.
func (f Former) Named(ctx context.Context, desk Desk, grant once.Grant, id ID) (bool, error) {
	record, err := desk.Holder(ctx, grant, id.Hospital, id.OrderID)
	switch {
	case isNotHere(err):
		return false, nil
	case err != nil:
		return false, err
	}
	return !record.AdmittedAt.After(f.Until), nil
}

func isNotHere(err error) bool {
	_, elsewhere := errors.AsType[*once.ElsewhereError](err)
	_, noName := errors.AsType[*once.FieldError](err)
	return elsewhere || noName || errors.Is(err, once.ErrNotFound) || errors.Is(err, once.ErrForbidden)
}
