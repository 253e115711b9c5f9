package service

import (
	"cmp"
	"context"
	"errors"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
)

// Events is one page of a tenant's.
type Events struct {
	// List is oldest first, and empty only if the reader has caught up.
	List []json.RawMessage `json:"events"`
	Next string            `json:"next"`
}

// GoneError refuses a cursor that can't be continued.
type GoneError struct{ why error }

func (e *GoneError) Error() string {
	return e.why.Error() + ", so events after it may be gone; begin again with no cursor, and pass over the ids that you have had"
}

// Events returns up to limit of a tenant's events after a cursor, which may be empty. If there are none,
// it waits for one for as long as waiting lasts.
func (s Service) Events(ctx, waiting context.Context, grant access.Grant, tenant, after string, limit int) (*Events, error) {
	if err := s.Allow(grant, access.Reading, tenant); err != nil {
		return nil, err
	}
	r := &eventReader{Service: s, grant: grant, tenant: tenant, limit: cmp.Or(limit, DefaultListed)}
	if after != "" {
		if r.after = events.ParseCursor(tenant, after); r.after == nil {
			return nil, s.badField("after", "must be the next of an earlier page of this {tenant}'s events")
		}
	}
	if err := s.read(ctx, grant, tenant, DefaultWait, always(func(*engine.Engine) {})); err != nil {
		return nil, err
	}
	var stirred <-chan struct{}
	if waiting.Err() == nil {
		var stop func()
		stirred, stop = s.lookout.watch(tenant) // This comes before the first look, so that nothing falls between.
		defer stop()
	}
	for {
		page, err := r.next(ctx)
		if err != nil || len(page.List) > 0 {
			return page, err
		}
		select {
		case <-stirred:
		case <-waiting.Done():
			return page, nil
		}
	}
}

type eventReader struct {
	Service
	grant  access.Grant
	tenant string
	after  *events.Cursor
	limit  int
}

// next goes on until it has an event, or has caught up.
func (r *eventReader) next(ctx context.Context) (*Events, error) {
	shown := &Events{List: []json.RawMessage{}}
	for {
		var cell string
		var standing events.Standing
		var page events.Page
		var gone error
		look := func(e *engine.Engine) { cell, standing = e.Cell(), e.EventStanding(r.tenant) }
		scan := func(view *engine.View) (_ int, err error) {
			page, err = events.Read(view.Entries, standing, r.after, r.limit, func(kept *wire.TenantEvent) bool { return record.KindOfEvent(r.App, kept) != "" })
			if errors.Is(err, events.ErrRestored) || errors.Is(err, events.ErrExpired) {
				gone, err = &GoneError{err}, nil // Like any answer, it must first be confirmed.
			}
			return len(page.Events) * itemBytes, err
		}
		if err := r.fetchRecord(ctx, r.grant, r.tenant, look, scan); err != nil || gone != nil {
			return nil, cmp.Or(err, gone)
		}
		for _, kept := range page.Events {
			event, err := record.ShowEvent(r.App, cell, r.tenant, kept)
			if err != nil {
				return nil, err
			}
			shown.List = append(shown.List, event)
		}
		if r.after = &page.Next; page.CaughtUp || len(page.Events) > 0 {
			shown.Next = page.Next.Text(r.tenant)
			return shown, r.noteList(ctx, r.readsOfEvents(r.grant, r.tenant, page.Events))
		}
	}
}

// readsOfEvents returns what the trail keeps of a page.
func (s Service) readsOfEvents(grant access.Grant, tenant string, shown []*wire.TenantEvent) (reads []*wire.Event) {
	for _, kept := range shown {
		subject, id := "", trail.MinuteOfEvents(kept.AtMs)
		if kept.Incident != nil {
			var request []byte
			id, request = record.TaskOfEvent(kept)
			subject = s.App.Subject(request)
		}
		if len(reads) == 0 || reads[len(reads)-1].Id != id {
			reads = append(reads, eventOf(grant, "events", tenant, subject, id))
		}
	}
	return reads
}
