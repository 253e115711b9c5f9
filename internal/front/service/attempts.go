package service

import (
	"context"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// Attempts returns a page of those of the grant's tenants' tasks: see record.BeginListing.
func (s Service) Attempts(ctx context.Context, grant access.Grant, system string, after uint64, parked string) (*record.Listing, error) {
	if !grant.Has(access.Resolving) {
		return nil, ErrForbidden
	}
	if system == "" {
		return nil, s.badField("system", "is required")
	}
	var page *record.Listing
	look := func(e *engine.Engine) { page = record.BeginListing(e, system, after, parked) }
	err := s.scanAs(ctx, grant, replica.Request{InReplay: true, EvenFenced: true}, look, func(view *engine.View) (int, error) {
		err := page.Fill(s.App, view, grant.Covers)
		return (len(page.Attempts) + len(page.Unfinished)) * itemBytes, err
	})
	if err == nil {
		err = s.noteAttempts(ctx, grant, page.Attempts[:page.Running], page.Attempts[page.Running:], &wire.Slots{After: after, Through: page.Through})
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (s Service) noteAttempts(ctx context.Context, grant access.Grant, running, ended []record.Attempt, slots *wire.Slots) error {
	event := func(a record.Attempt) *wire.Event {
		tenant, id, _ := callid.Parse(a.Call)
		return eventOf(grant, "calls", tenant, "", id)
	}
	var events []*wire.Event
	for _, attempt := range running {
		events = append(events, event(attempt))
	}
	if err := s.noteList(ctx, events); err != nil {
		return err
	}
	return noteSlots(ctx, s, grant, "calls", slots, ended, func(a record.Attempt) string { return event(a).Tenant })
}
