package service

import (
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// cancelNamesakes follows a cancellation that has met no task of its own under its id. A namesake that is admitted
// after that finds the cancellation, and this finds those from before. It returns nothing if there are none.
func (s Service) cancelNamesakes(ctx context.Context, grant access.Grant, cancel *wire.Cancel, deadline time.Time) (*Cancellation, error) {
	var ids []string
	var all bool
	err := s.read(ctx, grant, cancel.Tenant, DefaultWait, always(func(e *engine.Engine) { ids, all = e.NamesakesMeantBy(cancel) }))
	if err != nil {
		return nil, err
	}
	worst, err := s.cancelEach(ctx, grant, cancel, ids, time.Time{}) // None may run on while another is waited for.
	if worst != nil && !worst.Settled {
		worst, err = s.cancelEach(ctx, grant, cancel, ids, deadline)
	}
	if err == nil && !all {
		return nil, &wordedError{ErrOtherTask, s.App.Say("so many {task}s have that name besides their id that only the latest were cancelled: cancel each by its own id")}
	}
	return worst, err
}

// cancelEach returns the answer that promises least.
func (s Service) cancelEach(ctx context.Context, grant access.Grant, like *wire.Cancel, ids []string, deadline time.Time) (worst *Cancellation, tooLate error) {
	for _, id := range ids {
		cancel := &wire.Cancel{Tenant: like.Tenant, Id: id, By: like.By, Door: like.Door, Why: like.Why, Holds: like.Holds}
		switch stored, err := s.cancel(ctx, grant, cancel, max(0, time.Until(deadline))); {
		case errors.Is(err, ErrTooLate):
			tooLate = err
		case err != nil:
			return nil, err
		case worst == nil, !stored.Settled:
			worst = stored
		}
	}
	if tooLate != nil {
		return nil, tooLate
	}
	return worst, nil
}

// RefuseRenamed does by a read what admission does from library 2 on. Two sendings that are on their way at once may both pass.
func (s Service) RefuseRenamed(ctx context.Context, grant access.Grant, tenant, id string, request []byte) error {
	var receipt engine.Receipt
	if err := s.read(ctx, grant, tenant, DefaultWait, always(func(e *engine.Engine) { receipt = e.RefusalAsRenamed(tenant, id, request) })); err != nil {
		return err
	}
	return s.refusal(replica.Answer{Refusal: receipt.Refusal, Why: receipt.Why})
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
