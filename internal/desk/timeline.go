package desk

import (
	"context"

	"unidose/internal/access"
	"unidose/internal/pharmacy"
)

// Timeline returns an order's record and its timeline, as of one moment.
func (d Desk) Timeline(ctx context.Context, grant access.Grant, hospital, orderID string) (*pharmacy.Record, pharmacy.Timeline, error) {
	record, encoded, err := d.find(ctx, grant, hospital, orderID)
	if err != nil {
		return nil, pharmacy.Timeline{}, err
	}
	timeline, err := pharmacy.DecodeTimeline(encoded)
	return record, timeline, err
}
