package mover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

// Remote is the Cells of a running deployment, reached through their admin routes.
type Remote struct {
	Deployment *config.Deployment
	Client     *onceclient.Client
	// Patience bounds each request. A whole move takes as long as its records need.
	Patience time.Duration
}

// Names implements Cells.
func (r Remote) Names() []string { return r.Deployment.CellNames() }

// Standing implements Cells.
func (r Remote) Standing(ctx context.Context, cell, tenant string) (*wire.Standing, error) {
	standing := &wire.Standing{}
	return standing, r.get(ctx, cell, movePath(tenant), standing)
}

// Tenancies implements Cells.
func (r Remote) Tenancies(ctx context.Context, cell string) (*wire.Tenancies, error) {
	tenancies := &wire.Tenancies{}
	return tenancies, r.get(ctx, cell, "/v1/moves", tenancies)
}

// Page implements Cells.
func (r Remote) Page(ctx context.Context, cell, tenant string, after uint64, sweptAfter []byte, parkedAfter uint64, eventsAfter *wire.LogSlot) (*wire.Page, error) {
	page := &wire.Page{}
	query := fmt.Sprintf("after=%d&swept_after=%s&parked_after=%d&event_log=%d&events_after=%d",
		after, url.QueryEscape(string(sweptAfter)), parkedAfter, eventsAfter.GetLog(), eventsAfter.GetSlot())
	return page, r.get(ctx, cell, movePath(tenant)+"/records?"+query, page)
}

// Step implements Cells.
func (r Remote) Step(ctx context.Context, cell, tenant string, step *wire.MoveStep) error {
	return outOfStep(r.Send(ctx, cell, http.MethodPut, movePath(tenant), step))
}

// Send gives a cell a message that has no answer.
func (r Remote) Send(ctx context.Context, cell, method, path string, message proto.Message) error {
	body, err := protojson.Marshal(message)
	if err != nil {
		return err
	}
	return r.do(ctx, cell, method, path, json.RawMessage(body), nil)
}

func outOfStep(err error) error {
	if problem, ok := errors.AsType[*onceclient.Problem](err); ok && problem.Status == http.StatusConflict {
		return ErrOutOfStep
	}
	return err
}

// Pause implements Cells.
func (Remote) Pause(ctx context.Context, d time.Duration) error {
	sleep.For(ctx, d)
	return ctx.Err()
}

func movePath(tenant string) string { return "/v1/moves/" + url.PathEscape(tenant) }

func (r Remote) get(ctx context.Context, cell, path string, into proto.Message) error {
	var body json.RawMessage
	if err := r.do(ctx, cell, http.MethodGet, path, nil, &body); err != nil {
		return outOfStep(err)
	}
	return protojson.Unmarshal(body, into)
}

func (r Remote) do(ctx context.Context, name, method, path string, in, out any) error {
	cell, err := r.Deployment.Cell(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	err = r.Client.DoInCell(ctx, cell.Replicas[0].URL(), method, path, in, out)
	if problem, ok := errors.AsType[*onceclient.Problem](err); ok && fieldOf(problem) == "seal" {
		err = fmt.Errorf("%w: %w", ErrBadSeal, err)
	}
	if err != nil {
		return fmt.Errorf("cell %s: %w", name, err)
	}
	return nil
}

// fieldOf returns the field that a problem is about, or "".
func fieldOf(problem *onceclient.Problem) string {
	var about struct{ Field string }
	_ = json.Unmarshal(problem.JSON, &about)
	return about.Field
}
