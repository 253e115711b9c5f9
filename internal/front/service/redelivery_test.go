package service_test

import (
	"context"
	"errors"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/pharmacy"
)

// A stillCell answers from an engine to which nothing happens while a read waits.
type stillCell struct {
	service.Replica
	cell *et.Cell
}

func (s stillCell) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	if request.Command == nil {
		return replica.Answer{Request: request, Unavailable: !request.Read(s.cell.Engine, 0)}
	}
	if revise := request.Command.GetRevise(); revise != nil { // The cell knows no tokens.
		revise.By = ""
	} else {
		request.Command.GetCancel().By = ""
	}
	receipt := s.cell.Commit(request.Command)
	return replica.Answer{Request: request, Refusal: receipt.Refusal, Record: receipt.Record}
}

func TestACancellationIsNotConfirmedWhileARedeliveryWaitsAtItsShim(t *testing.T) {
	cancelBehindARedelivery(t, 0)
}

func TestACancellationIsNotConfirmedJustAsAPausedShimTakesUpARedelivery(t *testing.T) {
	cancelBehindARedelivery(t, 12)
}

// redelivering returns a cell whose order o1 has a redelivery that waits at its shim.
func redelivering(t *testing.T) *et.Cell {
	c := et.New(t)
	keyed := &wire.OpenEpoch{System: "cabinet", Number: 2, Nonce: 2, Abilities: &wire.Abilities{KeyKeptMs: time.Hour.Milliseconds()}}
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: keyed}})
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	for len(c.Epoch("cabinet").Stream()) < 2 {
		c.Tick(100 * time.Millisecond)
	}
	return c
}

func TestADischargeIsNotAnsweredWhileARedeliveryWaitsAtItsShim(t *testing.T) {
	c := redelivering(t)
	front, grant := service.New(pharmacy.Definition, stillCell{cell: c}), adminGrant(t, t.TempDir(), "rph")
	query := service.DocketQuery{Tenant: et.Hospital, Claim: subjects.Claim("ann"), Judge: func(*wire.DocketReading) (bool, string) { return true, "ann" }}
	discharge := func(visit string) (*wire.DocketReading, error) {
		return front.Revise(t.Context(), grant, service.Change{DocketQuery: query, Encoded: wire.Marshal(&wire.SubjectChange{CutOff: visit}), Dated: c.Now})
	}
	if reading, err := discharge("v1"); !errors.Is(err, service.ErrUnavailable) {
		t.Fatalf("before the shim's word it gave %v, with error %v", reading, err)
	}
	c.WantSent("cabinet", "o1", "redeliver o1")
	c.TimeOut()
	if reading, err := discharge("v2"); err != nil || !reading.Busy {
		t.Errorf("after the shim's word it gave %v, with error %v", reading, err)
	}
}

func cancelBehindARedelivery(t *testing.T, pausedTicks int) {
	c := redelivering(t)
	front, grant := service.New(pharmacy.Definition, stillCell{cell: c}), adminGrant(t, t.TempDir(), "rph")
	if stored, err := front.Cancel(t.Context(), grant, et.Hospital, "o1", "a test", 0); !errors.Is(err, service.ErrUnavailable) {
		t.Fatalf("before the shim's word it gave %+v, with error %v", stored, err)
	}
	for range pausedTicks {
		c.Tick(100 * time.Millisecond)
	}
	c.WantSent("cabinet", "o1", "redeliver o1")
	for range 2 {
		if stored, err := front.Cancel(t.Context(), grant, et.Hospital, "o1", "a test", 0); !errors.Is(err, service.ErrUnavailable) {
			t.Fatalf("while the shim may wait for a token it gave %+v, with error %v", stored, err)
		}
		c.Tick(100 * time.Millisecond)
	}
	c.TimeOut()
	if stored, err := front.Cancel(t.Context(), grant, et.Hospital, "o1", "a test", 0); err != nil || stored.Settled {
		t.Errorf("after the shim's word it gave %+v, with error %v", stored, err)
	}
}
