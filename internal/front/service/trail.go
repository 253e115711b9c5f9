package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/sleep"
)

func eventOf(grant access.Grant, what, tenant, subject, id string) *wire.Event {
	return &wire.Event{By: grant.Name, Door: grant.Door, Address: grant.Address, What: what, Tenant: tenant, Subject: subject, Id: id}
}

// noteRead puts a read in the trail, with any items as noteList would. After an error, what was read must not be shown.
func (s Service) noteRead(ctx context.Context, event *wire.Event, items ...*wire.Event) error {
	if !s.Replica.Trail().Store(ctx, event, items...) {
		return ErrUnavailable
	}
	return nil
}

// noteList is noteRead for each item of a list that programs keep asking for.
func (s Service) noteList(ctx context.Context, events []*wire.Event) error {
	if len(events) > 0 && !s.Replica.Trail().StoreListed(ctx, events...) {
		return ErrUnavailable
	}
	return nil
}

// noteSlots is noteRead for what was shown of the tasks in a run of slots.
func noteSlots[T any](ctx context.Context, s Service, grant access.Grant, what string, slots *wire.Slots, shown []T, tenant func(T) string) error {
	if len(shown) == 0 {
		return nil
	}
	for _, item := range shown {
		if !grant.Covers(access.AllTenants) && !slices.Contains(slots.Tenants, tenant(item)) {
			slots.Tenants = append(slots.Tenants, tenant(item))
		}
	}
	event := eventOf(grant, what, "", "", "")
	event.Slots = slots
	return s.noteRead(ctx, event)
}

// NoteRefusal puts a request in the trail if err refuses its token. what names the
// request, and must be no text of the client's. The other names may be anything. It returns the
// error to answer with: a replica that is leaving could not store a refusal, so it gives none.
func (s Service) NoteRefusal(err error, grant access.Grant, what, tenant, subject, id string) error {
	action := wire.Event_UNAUTHORIZED
	if errors.Is(err, ErrForbidden) {
		action = wire.Event_FORBIDDEN
	} else if !errors.Is(err, access.ErrUnauthorized) {
		return err
	}
	event := eventOf(grant, what, tenant, subject, id)
	event.Action = action
	if !s.Replica.Trail().AddRefusal(event) {
		return ErrUnavailable
	}
	return err
}

// refusalsTime lets the other replicas store what they have just refused.
const refusalsTime = 100 * time.Millisecond

// Trail returns a page of this cell's trail, whichever cell owns the tenant now. It is
// for the tenant's admin, and works while the cell is halted.
func (s Service) Trail(ctx context.Context, grant access.Grant, q trail.Query) (*trail.Page, error) {
	if err := s.allowTrail(grant, q); err != nil {
		return nil, err
	}
	if err := s.noteRead(ctx, eventOf(grant, "trail", q.Tenant, q.Subject, "")); err != nil {
		return nil, err
	}
	if q.After == 0 && !sleep.For(ctx, refusalsTime) || !s.Replica.Trail().Flush(ctx) {
		return nil, ErrUnavailable
	}
	var cell string
	var running [][]byte
	var page *trail.Page
	look := func(e *engine.Engine) { cell, running = e.Cell(), e.RunningAbout(q.Tenant, q.Subject) }
	err := s.scanEvenHalted(ctx, grant, look, func(view *engine.View) (_ int, err error) {
		if page, err = trail.Search(s.App, cell, view, running, q); err != nil {
			return 0, err
		}
		return len(page.Entries) * itemBytes, nil
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (s Service) allowTrail(grant access.Grant, q trail.Query) error {
	switch {
	case q.Subject != "":
		return errors.Join(s.Allow(grant, access.Admin, q.Tenant), app.CheckName(s.App.Words.Subject, q.Subject))
	case q.Tenant != "":
		return s.Allow(grant, access.Admin, q.Tenant)
	case !grant.Operates():
		return ErrForbidden
	}
	return nil
}
