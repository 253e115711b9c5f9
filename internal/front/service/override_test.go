package service_test

import (
	"context"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/node/trail/trailtest"
	"larchfield.example/unidose/pharmacy"
)

// A revokingCell bars every request after its first.
type revokingCell struct {
	service.Replica
	cell    *et.Cell
	t       *testing.T
	revoked bool
}

func (r *revokingCell) Trail() *trail.Recorder { return trailtest.New(r.t) }

func (r *revokingCell) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	if r.revoked {
		return replica.Answer{Request: request, Refusal: engine.Barred}
	}
	r.revoked, request.Command.GetOverride().By = true, "" // The cell knows no tokens.
	receipt := r.cell.Commit(request.Command)
	return replica.Answer{Request: request, Refusal: receipt.Refusal, Record: receipt.Record}
}

func TestAnOverrideWhoseTokenEndsWhileItWaitsIsToldThatItWasAdmitted(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "aspirin")
	order.Quantity = 5
	c.Place(order, et.Free)
	front := service.New(pharmacy.Definition, &revokingCell{cell: c, t: t})
	task, err := front.Override(t.Context(), adminGrant(t, t.TempDir(), "rph"), et.Hospital, "o1", "a test", time.Minute)
	if err != nil || task.State() != pharmacy.Pending {
		t.Errorf("it gave %+v, with error %v", task, err)
	}
}
