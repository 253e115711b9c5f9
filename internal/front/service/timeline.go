package service

import (
	"context"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// Timeline returns an order's record and its timeline, as of one moment.
func (s Service) Timeline(ctx context.Context, grant access.Grant, hospital, orderID string) (*pharmacy.Record, pharmacy.Timeline, error) {
	record, encoded, err := s.find(ctx, grant, hospital, orderID)
	if err != nil {
		return nil, pharmacy.Timeline{}, err
	}
	timeline, err := pharmacy.DecodeTimeline(encoded)
	return record, timeline, err
}
