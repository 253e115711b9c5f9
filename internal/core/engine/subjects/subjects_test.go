package subjects_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestLinkedIDsShareACutOffAndKeepItWhenTheLinkIsUndone(t *testing.T) {
	state := &wire.EngineState{NowMs: 1_000_000, Timekeeping: &wire.Timekeeping{}, Settings: &wire.Settings{RetentionMs: 1000}}
	tb, h := tabletest.New(), homes.New("a", nil, nil)
	dockets := docket.New(tb, state, new(ages.New(state, &h)))
	store := subjects.New(dockets, state, &h, tb.Fail)
	change := func(id string, change *wire.SubjectChange) int {
		altered, _ := store.Weigh(&wire.Revise{Tenant: "h1", Key: id, DatedNs: 50, Change: wire.Marshal(change)})
		for _, outcome := range altered {
			store.NoteWrite("h1", subjects.Claim(outcome.ID))
			dockets.Revise(ondisk.AppendStateKey(nil, "h1", subjects.Claim(outcome.ID), false), outcome.Verdict, 0, nil)
		}
		return len(altered)
	}
	change("p1", &wire.SubjectChange{Other: "p2"})
	change("p2", &wire.SubjectChange{Other: "p3"})
	change("p1", &wire.SubjectChange{CutOff: "discharge"})
	if ids := store.IDs("h1", "p3"); !slices.Equal(ids, []string{"p3", "p1", "p2"}) || store.Standing("h2", "p3") != nil {
		t.Errorf("p3 has the ids %v, or another tenant's has a standing", ids)
	}
	change("p2", &wire.SubjectChange{Other: "p3", Undo: true})
	if change("p2", &wire.SubjectChange{Other: "p3"}) > 0 {
		t.Error("a resend of the link has brought it back")
	}
	alone := store.Standing("h1", "p3")
	if len(alone.GetLinked()) > 0 || store.CutOffOf(nil, "h1", alone, &planning.Plan{DatedNS: 49}) == nil || store.CutOffOf(nil, "h1", alone, &planning.Plan{DatedNS: 50}) != nil {
		t.Errorf("p3 is left with %v", alone)
	}
}
