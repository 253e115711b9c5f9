package service

import (
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// storeForNamesakes follows a cancellation under its own id. A namesake that is admitted after that
// finds the cancellation, and this finds those from before. It reports whether it could find them all.
func (s Service) storeForNamesakes(ctx context.Context, grant access.Grant, like *wire.Cancel, wait time.Duration) (met []withdrawn, all bool) {
	var ids []string
	var onlyContradicts bool
	err := s.read(ctx, grant, like.Tenant, DefaultWait, always(func(e *engine.Engine) {
		ids, all = e.NamesakesMeantBy(like)
		onlyContradicts = e.OnlyContradicts(like)
	}))
	if err == nil && onlyContradicts {
		err = s.Worded(ErrOtherTask)
	}
	if err != nil {
		return []withdrawn{{err: unlessUnauthorized(err)}}, false
	}
	for _, id := range ids {
		w := s.store(ctx, grant, &wire.Cancel{Tenant: like.Tenant, Id: id, By: like.By, Door: like.Door, Why: like.Why, Holds: like.Holds}, wait)
		if w.err != nil && !errors.Is(w.err, ErrTooLate) {
			return []withdrawn{{err: unlessUnauthorized(w.err)}}, false
		}
		met = append(met, w)
	}
	return met, all
}

// IsOvertaken reports whether a cancellation has waited under the id for that request since that time.
func (s Service) IsOvertaken(ctx context.Context, grant access.Grant, tenant, id string, request []byte, since time.Time) (bool, error) {
	if err := s.allowSubmission(grant, tenant, id); err != nil {
		return false, err
	}
	var overtaken bool
	if err := s.read(ctx, grant, tenant, DefaultWait, always(func(e *engine.Engine) { overtaken = e.IsOvertaken(tenant, id, request, since.UnixMilli()) })); err != nil {
		return false, err
	}
	return overtaken, nil
}
