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
	// operating begins the name of an admin's share of the replica, which is no tenant's name.
	// Each has their own, so that a thief's flood can't get its revocation refused.
	operating       = "/operator/"
	maxActPageBytes = 64 << 10
	maxWhyBytes     = 1000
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
	if act.GetVouch() != "" || act.GetMove() != nil || act.GetReplay() != nil {
		return s.badField(wire.KindOfAct(act), "has a route of its own")
	}
	if err := s.checkWhy(act.Why); err != nil {
		return err
	}
	for _, token := range act.GetMergeTokens().GetTokens() {
		if err := access.ValidateChange(s.App, token); err != nil {
			return &app.FieldError{Field: "mergeTokens", Problem: "has a bad " + err.Error()}
		}
	}
	act.By = grant.Name
	command := &wire.Command{Kind: &wire.Command_Act{Act: act}}
	return s.refusal(s.Replica.Do(ctx, &replica.Request{Tenant: operating + grant.Name, Command: command}, DefaultWait))
}

// Replay puts one step of a fenced cell's replay into the log, in the name of the grant.
func (s Service) Replay(ctx context.Context, grant access.Grant, step *wire.ReplayStep) error {
	if !grant.Operates() {
		return ErrForbidden
	}
	step.By = grant.Name
	command := &wire.Command{Kind: &wire.Command_Replay{Replay: step}}
	return s.refusal(s.Replica.Do(ctx, &replica.Request{Tenant: operating + grant.Name, Command: command}, DefaultWait))
}

func (s Service) checkWhy(why string) error {
	if strings.TrimSpace(why) == "" || len(why) > maxWhyBytes {
		return s.badField("why", "is required, and may be 1000 bytes long")
	}
	return nil
}

// Acts returns a page of the cell's acts, oldest first, leaving out the first so many.
func (s Service) Acts(ctx context.Context, grant access.Grant, after uint64) ([]*wire.Act, error) {
	var acts []*wire.Act
	err := s.inspectAtLength(ctx, grant, func(view *engine.View) (bytes int, err error) {
		acts, bytes, err = engine.DecodeActs(view.ActsAfter(after), maxActPageBytes)
		return bytes, err
	})
	if err != nil {
		return nil, err
	}
	return acts, nil
}

// Settings returns those that the cell goes by. The engine replaces its settings, and never edits them.
func (s Service) Settings(ctx context.Context, grant access.Grant) (*wire.Settings, error) {
	return inspect(ctx, s, grant, (*engine.Engine).Settings, (*wire.Settings).SizeVT)
}

// Instances returns those that the cell calls.
func (s Service) Instances(ctx context.Context, grant access.Grant) (*wire.Instances, error) {
	listings := func(e *engine.Engine) *wire.Instances { return e.Instances().Listings() }
	return inspect(ctx, s, grant, listings, (*wire.Instances).SizeVT)
}

// Tokens returns every token that the cell has known.
func (s Service) Tokens(ctx context.Context, grant access.Grant) (*wire.Tokens, error) {
	return inspect(ctx, s, grant, (*engine.Engine).Tokens, (*wire.Tokens).SizeVT)
}

// inspect is an operator's read of the cell itself. It works while the cell is halted.
func inspect[T any](ctx context.Context, s Service, grant access.Grant, read func(*engine.Engine) T, size func(T) int) (shown T, err error) {
	if !grant.Operates() {
		return shown, ErrForbidden
	}
	err = s.Build(ctx, grant, PageBytes, func() (int, error) {
		var found T // After an error, the loop may still write it.
		request := &replica.Request{Tenant: operating + grant.Name, By: grant.Name, EvenHalted: true, Read: always(func(e *engine.Engine) { found = read(e) })}
		if err := s.refusal(s.Replica.Do(ctx, request, DefaultWait)); err != nil {
			return 0, err
		}
		shown = found
		return size(shown), nil
	})
	return shown, err
}

// inspectAtLength is to inspect what scan is to read.
func (s Service) inspectAtLength(ctx context.Context, grant access.Grant, scan scanner) error {
	if !grant.Operates() {
		return ErrForbidden
	}
	return s.scanEvenHalted(ctx, grant, nil, scan)
}
