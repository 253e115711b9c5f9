package service

import (
	"context"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

const (
	// operating is the share of the replica that operators take. It is no tenant's name.
	operating     = "/operator"
	maxListedActs = 1000
	maxWhyBytes   = 1000
)

// DeclinedError says why the cell would not carry out an act.
type DeclinedError struct{ Why string }

func (e *DeclinedError) Error() string { return e.Why }

// Act puts an operator's act into the log, in the name of the grant.
func (s Service) Act(ctx context.Context, grant access.Grant, act *wire.Act) error {
	if !grant.Operates() {
		return ErrForbidden
	}
	if act.Id == 0 {
		return s.badField("id", "is required: a random number, the same in every resend")
	}
	if err := s.checkWhy(act.Why); err != nil {
		return err
	}
	for _, token := range act.GetMergeTokens().GetTokens() {
		if err := access.Validate(s.App, token); err != nil {
			return &app.FieldError{Field: "mergeTokens", Problem: "has a bad " + err.Error()}
		}
	}
	act.By = grant.Name
	command := &wire.Command{Kind: &wire.Command_Act{Act: act}}
	return s.refusal(s.Replica.Do(ctx, &replica.Request{Tenant: operating, Command: command}, DefaultWait))
}

func (s Service) checkWhy(why string) error {
	if strings.TrimSpace(why) == "" || len(why) > maxWhyBytes {
		return s.badField("why", "is required, and may be 1000 bytes long")
	}
	return nil
}

// Acts returns the cell's latest acts, oldest first.
func (s Service) Acts(ctx context.Context, grant access.Grant) ([]*wire.Act, error) {
	acts := []*wire.Act{}
	err := s.inspectAtLength(ctx, grant, func(view *engine.View) error {
		for _, encoded := range view.Acts(maxListedActs) {
			act := &wire.Act{}
			if err := act.UnmarshalVT(encoded); err != nil {
				return err
			}
			acts = append(acts, act)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return acts, nil
}

// Settings returns those that the cell goes by.
func (s Service) Settings(ctx context.Context, grant access.Grant) (*wire.Settings, error) {
	var settings *wire.Settings // The engine replaces its settings, and never edits them.
	if err := s.inspect(ctx, grant, func(e *engine.Engine) { settings = e.Settings() }); err != nil {
		return nil, err
	}
	return settings, nil
}

// Tokens returns every token that the cell has known.
func (s Service) Tokens(ctx context.Context, grant access.Grant) (*wire.Tokens, error) {
	var tokens *wire.Tokens
	if err := s.inspect(ctx, grant, func(e *engine.Engine) { tokens = e.Tokens() }); err != nil {
		return nil, err
	}
	return tokens, nil
}

// inspect is an operator's read of the cell itself. It works while the cell is halted.
func (s Service) inspect(ctx context.Context, grant access.Grant, read func(*engine.Engine)) error {
	if !grant.Operates() {
		return ErrForbidden
	}
	return s.refusal(s.Replica.Do(ctx, &replica.Request{Tenant: operating, By: grant.Name, EvenHalted: true, Read: func(e *engine.Engine, _ uint64) bool {
		read(e)
		return true
	}}, DefaultWait))
}

// inspectAtLength is to inspect what scan is to read.
func (s Service) inspectAtLength(ctx context.Context, grant access.Grant, scan func(*engine.View) error) error {
	if !grant.Operates() {
		return ErrForbidden
	}
	return s.scanEvenHalted(ctx, grant, nil, scan)
}
