package service

import (
	"context"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// Attempts returns a page of those of the grant's tenants' tasks: see record.BeginListing.
// Unless others is nil, it is record.BeginNarrowListing's.
func (s Service) Attempts(ctx context.Context, grant access.Grant, system string, after uint64, parked string, others []string) (*record.Listing, error) {
	if !grant.Has(access.Resolving) {
		return nil, ErrForbidden
	}
	if system == "" {
		return nil, s.badField("system", "is required")
	}
	var page *record.Listing
	look := func(e *engine.Engine) { page = record.BeginListing(e, system, after, parked) }
	if others != nil {
		look = func(e *engine.Engine) { page = record.BeginNarrowListing(e, system, after, parked, others) }
	}
	err := s.scanAs(ctx, grant, replica.Request{InReplay: true, EvenFenced: true}, look, func(view *engine.View) (int, error) {
		err := page.Fill(s.App, view, grant.Covers)
		return (len(page.Attempts) + len(page.Unfinished)) * itemBytes, err
	})
	if err == nil {
		slots := &wire.Slots{After: after, Through: page.Through}
		for _, attempt := range page.Attempts[page.Running:] {
			if tenant := callid.Tenant(attempt.Call); page.Narrowed && !slices.Contains(slots.Tenants, tenant) {
				slots.Tenants = append(slots.Tenants, tenant) // The other tenants' records in those slots were not read.
			}
		}
		err = s.noteAttempts(ctx, grant, page.Attempts[:page.Running], page.Attempts[page.Running:], slots)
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
