package transfer_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/engine/transfer"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// destination is cell b, to which h1 has yet to move.
type destination struct {
	transfer.Copier
	transfer.Host
	filed []string
}

func (*destination) PlanOf(*wire.Task) *planning.Plan           { return &planning.Plan{} }
func (*destination) Stored(_, _ string) ondisk.Stored           { return ondisk.Stored{} }
func (d *destination) File(record *wire.Task, _ *planning.Plan) { d.filed = append(d.filed, record.Id) }

const nowMS = 1_000_000

var version = &wire.CellVersion{Library: wire.NewestLibrary}

func newDestination() *destination {
	state := &wire.EngineState{NowMs: nowMS, Version: version, Timekeeping: &wire.Timekeeping{}, Eras: &wire.Eras{}, Settings: &wire.Settings{RetentionMs: 1000}}
	tb, h := tabletest.New(), homes.New("b", nil, []*wire.Tenancy{{Home: &wire.Home{Tenant: "h1", Cell: "a"}}})
	histories, d := shelf.New(tb.Entries, state.Eras, tb.Fail), &destination{}
	d.Copier = transfer.Copier{
		Cell: "b", Now: present.Of(state), Table: tb, Histories: histories, Homes: &h, Incidents: new(incidents.New(&h, nil)),
		Ages: new(ages.New(state, &h)), Queues: new(parking.New(&wire.Parking{}, tb)), Events: new(events.New("b", state, histories, &h, nil, events.Incidents{})), Host: d,
	}
	return d
}

func pageOf(after uint64, tenant, id string, endedMS int64) *wire.Page {
	record := &wire.Task{Tenant: tenant, Id: id, Request: []byte("{}"), AdmittedMs: endedMS, EndedMs: endedMS, Result: "done"}
	return &wire.Page{
		Move: &wire.Move{Tenant: "h1", Version: 1, From: "a", To: "b"}, Version: version, NowMs: nowMS,
		After: after, Through: after + 1, Records: [][]byte{wire.Marshal(record)},
	}
}

func TestOnlyAPageThatLeavesNoGapIsTakenAndNoExpiredRecordIsStored(t *testing.T) {
	d, late := newDestination(), pageOf(0, "h1", "from a slow clock", nowMS)
	late.NowMs -= 10_001
	for i, step := range []struct {
		page *wire.Page
		want transfer.Verdict
	}{
		{pageOf(1, "h1", "after a gap", nowMS), transfer.OutOfStepPage},
		{late, transfer.OutOfStepPage},
		{pageOf(0, "h2", "of another tenant", nowMS), transfer.MalformedPage},
		{pageOf(0, "h1", "expired", nowMS-1000), transfer.TakenPage},
		{pageOf(1, "h1", "sound", nowMS), transfer.TakenPage},
	} {
		if verdict := d.CopyPage(step.page); verdict != step.want {
			t.Errorf("page %d has the verdict %d", i, verdict)
		}
	}
	if !slices.Equal(d.filed, []string{"sound"}) || d.Homes.Stage("h1") != wire.Move_COPYING {
		t.Errorf("it has filed %v, and the move is at %v", d.filed, d.Homes.Stage("h1"))
	}
}
