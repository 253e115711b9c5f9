package desk

import (
	"context"
	"errors"
	"time"

	"unidose/internal/access"
	"unidose/internal/engine"
	"unidose/internal/pharmacy"
)

// PlaceUndated is Place for a sender that gave no time of its own, so that
// OrderedAt is one that a resend may not repeat. An order that has this id and
// differs in nothing else is taken for the same order.
func (d Desk) PlaceUndated(ctx context.Context, grant access.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error) {
	if record, err := d.Place(ctx, grant, order, wait); !errors.Is(err, ErrTaken) {
		return record, err
	}
	// This needs no Reading role: the record is returned only if the rest matches.
	var encoded []byte
	err := d.read(ctx, order.Hospital, DefaultWait, func(e *engine.Engine, _ uint64) bool {
		encoded = e.Record(order.Hospital, order.OrderID)
		return true
	})
	if err != nil {
		return nil, err
	}
	if encoded == nil { // It has just outlived its retention.
		return nil, ErrTaken
	}
	first, err := pharmacy.DecodeRecord(encoded)
	if err != nil {
		return nil, err
	}
	order.OrderedAt = first.OrderedAt
	return d.Place(ctx, grant, order, wait)
}
