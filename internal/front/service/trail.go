package service

import (
	"context"
	"errors"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/pharmacy"
)

func eventOf(grant access.Grant, what, hospital, patient, orderID string) *wire.Event {
	return &wire.Event{By: grant.Name, Door: grant.Door, Address: grant.Address, What: what, Tenant: hospital, Subject: patient, Id: orderID}
}

// noteRead puts a read in the trail. After an error, what was read must not be shown.
func (s Service) noteRead(ctx context.Context, event *wire.Event) error {
	if !s.Replica.Trail().KeepsUp(ctx) {
		return ErrUnavailable
	}
	s.Replica.Trail().Add(event)
	return nil
}

// noteList is noteRead for each item of a list that programs keep asking for.
func noteList[T any](ctx context.Context, s Service, list []T, event func(T) *wire.Event) error {
	if len(list) > 0 && !s.Replica.Trail().KeepsUp(ctx) {
		return ErrUnavailable
	}
	for _, item := range list {
		s.Replica.Trail().AddListed(event(item))
	}
	return nil
}

// noteSlots is noteRead for what was shown of the orders in a run of slots.
func noteSlots[T any](ctx context.Context, s Service, grant access.Grant, what string, slots *wire.Slots, shown []T, hospital func(T) string) error {
	if len(shown) == 0 {
		return nil
	}
	for _, item := range shown {
		if !grant.Covers(access.AllHospitals) && !slices.Contains(slots.Tenants, hospital(item)) {
			slots.Tenants = append(slots.Tenants, hospital(item))
		}
	}
	event := eventOf(grant, what, "", "", "")
	event.Slots = slots
	return s.noteRead(ctx, event)
}

// NoteRefusal puts a request in the trail if err refuses its token. what names the
// request, and must be no text of the client's. The other names may be anything.
func (s Service) NoteRefusal(err error, grant access.Grant, what, hospital, patient, orderID string) {
	action := wire.Event_UNAUTHORIZED
	if errors.Is(err, ErrForbidden) {
		action = wire.Event_FORBIDDEN
	} else if !errors.Is(err, access.ErrUnauthorized) {
		return
	}
	event := eventOf(grant, what, hospital, patient, orderID)
	event.Action = action
	s.Replica.Trail().AddRefusal(event)
}

// Trail returns a page of this cell's trail, whichever cell owns the hospital now. It is
// for the hospital's admin, and works while the cell is halted.
func (s Service) Trail(ctx context.Context, grant access.Grant, q trail.Query) (*trail.Page, error) {
	if err := allowTrail(grant, q); err != nil {
		return nil, err
	}
	s.Replica.Trail().Add(eventOf(grant, "trail", q.Hospital, q.Patient, ""))
	// The pause gives the other replicas time to store what they have just been asked.
	if q.After == 0 && !sleep.For(ctx, 2*trail.BatchGap) || !s.Replica.Trail().Flush(ctx) {
		return nil, ErrUnavailable
	}
	var cell string
	var running [][]byte
	var page *trail.Page
	look := func(e *engine.Engine) { cell, running = e.Cell(), e.RunningAbout(q.Hospital, q.Patient) }
	err := s.scanEvenHalted(ctx, grant, look, func(view *engine.View) (err error) {
		page, err = trail.Search(cell, view, running, q)
		return err
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

func allowTrail(grant access.Grant, q trail.Query) error {
	switch {
	case q.Patient != "":
		return errors.Join(Allow(grant, access.Admin, q.Hospital), pharmacy.CheckName("patient", q.Patient))
	case q.Hospital != "":
		return Allow(grant, access.Admin, q.Hospital)
	case !grant.Operates():
		return ErrForbidden
	}
	return nil
}
