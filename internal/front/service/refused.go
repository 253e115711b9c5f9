package service

import (
	"context"
	"errors"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
)

var reasons = map[error]string{
	ErrForbidden: "forbidden", ErrTaken: "taken", ErrTooOld: "too_old", ErrTooNew: "too_new", ErrNotDue: "not_due", ErrExpired: "expired", ErrOtherTask: "other_{task}",
}

// ReasonOf returns the word by which one of this package's refusals is counted, or "".
func (s Service) ReasonOf(err error) string {
	for known, reason := range reasons {
		if errors.Is(err, known) {
			return s.App.Say(reason)
		}
	}
	return ""
}

// NoteRefusedTask counts and lists a submission or a cancellation that a resend would not mend. The reason must be
// one of a few words. The names may be anything, and detail is what the sender is told.
func (s Service) NoteRefusedTask(grant access.Grant, tenant, subject, id, reason, detail string) {
	if own := grant.Tenants(); app.CheckName("", tenant) != nil && len(own) == 1 && own[0] != access.AllTenants {
		tenant, subject = own[0], "" // Only its token says whose it is.
	}
	event := eventOf(grant, s.App.Words.Task, tenant, subject, id)
	event.Why = detail
	s.Replica.Trail().AddRefusedTask(event, reason, !grant.Covers(tenant))
}

// RefusedTasks lists the latest that this replica refused.
func (s Service) RefusedTasks(ctx context.Context, grant access.Grant) (tasks []trail.RefusedTask, _ error) {
	if !grant.Has(access.Resolving) {
		return nil, ErrForbidden
	}
	err := s.Build(ctx, grant, PageBytes, func() (int, error) {
		tasks = s.Replica.Trail().RecentlyRefused(grant.Covers)
		return len(tasks) * itemBytes, nil
	})
	return tasks, err
}
