package service

import (
	"cmp"
	"context"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
)

// Submit admits a request, in its stored form, unless it was admitted before, and waits
// for its task to end. After wait it returns the record as it stands.
func (s Service) Submit(ctx context.Context, grant access.Grant, tenant, id string, request []byte, wait time.Duration) (*record.Record, error) {
	admission, err := s.admission(grant, tenant, id, request)
	if err != nil {
		return nil, err
	}
	return s.outcome(grant, hold(ctx, wait, func(wait time.Duration) replica.Answer {
		return s.Replica.Do(ctx, new(*admission), wait)
	}))
}

func (s Service) admission(grant access.Grant, tenant, id string, request []byte) (*replica.Request, error) {
	if err := cmp.Or(s.Allow(grant, access.Submitting, tenant), app.CheckName(s.idField, id)); err != nil {
		return nil, err
	}
	admit := &wire.Admit{Tenant: tenant, Id: id, Request: request, By: grant.Name}
	if grant.Door != trail.JSON {
		admit.Door = grant.Door
	}
	return &replica.Request{Tenant: tenant, Command: &wire.Command{Kind: &wire.Command_Admit{Admit: admit}}}, nil
}

func (s Service) outcome(grant access.Grant, answer replica.Answer) (*record.Record, error) {
	if answer.Refusal == engine.Malformed {
		return nil, s.badField("body", "is not a request that the rules can plan")
	}
	if err := s.refusal(answer); err != nil {
		return nil, err
	}
	task, err := record.Decode(s.App, answer.Record)
	if err != nil {
		return nil, err
	}
	// Another token's resend shows the record, as a read does.
	if task.PlacedBy != grant.Name && !s.Replica.Trail().AddListed(eventOf(grant, "resend", task.Tenant, task.Subject(), task.Id)) {
		return nil, ErrUnavailable
	}
	task.Created = answer.Created
	return task, nil
}

// Get returns a task's record, in any state.
func (s Service) Get(ctx context.Context, grant access.Grant, tenant, id string) (*record.Record, error) {
	if err := cmp.Or(s.Allow(grant, access.Reading, tenant), app.CheckName(s.idField, id)); err != nil {
		return nil, err
	}
	var encoded []byte
	err := s.read(ctx, grant, tenant, DefaultWait, func(e *engine.Engine, _ uint64) bool {
		encoded = e.Record(tenant, id)
		return true
	})
	if err != nil {
		return nil, err
	}
	if encoded == nil {
		return nil, s.Worded(ErrNotFound)
	}
	task, err := record.Decode(s.App, encoded)
	if err == nil {
		err = s.noteRead(ctx, eventOf(grant, s.App.Words.Task, tenant, task.Subject(), id))
	}
	if err != nil {
		return nil, err
	}
	return task, nil
}
