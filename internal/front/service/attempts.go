package service

import (
	"context"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// Attempts is one page of the attempts that a cell has made at one system's calls.
type Attempts struct {
	Cell     string           `json:"cell"`
	Attempts []record.Attempt `json:"attempts"`
	// These are slots, as in an Export.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// EndedEpoch is the latest of the system's epochs that is over.
	EndedEpoch uint64 `json:"ended_epoch"`
	// NowUS is the leader's clock.
	NowUS int64 `json:"now_us"`
}

// Attempts returns those of the grant's tenants' tasks that ended after that slot.
// The page after slot 0 also has those of the tasks in flight.
func (s Service) Attempts(ctx context.Context, grant access.Grant, system string, after uint64) (*Attempts, error) {
	if !grant.Has(access.Resolving) {
		return nil, ErrForbidden
	}
	page := &Attempts{Attempts: []record.Attempt{}}
	var inFlight [][]byte
	var running int // Those of the tasks in flight come first.
	look := func(e *engine.Engine) {
		epoch := e.Epoch(system)
		if page.EndedEpoch = epoch.GetNumber(); epoch.GetOpen() {
			page.EndedEpoch--
		}
		if page.Cell, page.NowUS = e.Cell(), e.StampUS(); after == 0 {
			inFlight = e.Tasks()
		}
	}
	err := s.scan(ctx, grant, "", look, func(view *engine.View) error {
		ended := view.Export(after)
		page.Through, page.Last = ended.Through, ended.Last
		for i, encoded := range append(inFlight, ended.Records...) {
			task, err := record.Decode(s.App, encoded)
			if err != nil {
				return err
			}
			if grant.Covers(task.Tenant) {
				page.Attempts = append(page.Attempts, task.Attempts(system)...)
			}
			if i < len(inFlight) {
				running = len(page.Attempts)
			}
		}
		return nil
	})
	if err == nil {
		err = s.noteAttempts(ctx, grant, page.Attempts[:running], page.Attempts[running:], &wire.Slots{After: after, Through: page.Through})
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (s Service) noteAttempts(ctx context.Context, grant access.Grant, running, ended []record.Attempt, slots *wire.Slots) error {
	event := func(a record.Attempt) *wire.Event {
		tenant, id, _ := engine.ParseCall(a.Call)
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
