package service

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/setup/access"
)

// RemembersSince returns a time such that any task of the tenant which was first sent after it, and was admitted, has a record.
func (s Service) RemembersSince(ctx context.Context, grant access.Grant, tenant string) (since time.Time, _ error) {
	if err := s.Allow(grant, access.Reading, tenant); err != nil {
		return since, err
	}
	var sinceMS int64
	if err := s.read(ctx, grant, tenant, DefaultWait, always(func(e *engine.Engine) { sinceMS = e.RemembersSinceMS(tenant) })); err != nil {
		return since, err
	}
	return time.UnixMilli(sinceMS).UTC(), nil
}
