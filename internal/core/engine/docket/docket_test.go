package docket_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/wire"
)

func newStore() (docket.Store, *wire.EngineState, *table.Table) {
	state := &wire.EngineState{NowMs: 1_000_000, Timekeeping: &wire.Timekeeping{}, Settings: &wire.Settings{RetentionMs: 1000}}
	a := ages.New(state, new(homes.New("a", nil, nil)))
	tb := tabletest.New()
	return docket.New(tb, state, &a), state, tb
}

var key = []byte("key")

func partAt(t *testing.T, store docket.Store, tags []string, position uint64) *wire.DocketReading {
	part := &wire.DocketReading{}
	if err := part.UnmarshalVT(store.AppendPart(nil, "h1", key, tags, position)); err != nil {
		t.Fatal(err)
	}
	return part
}

func TestATaskGoesByTheTermsOfItsOwnPositionAndARevisionKeepsTheTally(t *testing.T) {
	store, _, _ := newStore()
	store.Revise(key, docket.Verdict{Terms: []byte("first")}, 0, nil)
	store.SetTally(key, docket.TallyChange([]byte("tally"), 0))
	store.Revise(key, docket.Verdict{Terms: []byte("second")}, 0, []uint64{3, 5})
	store.Revise(key, docket.Verdict{Terms: []byte("third")}, 0, []uint64{5, 8})
	for position, want := range map[uint64]string{5: "first", 8: "second", 9: "third"} {
		if terms := partAt(t, store, docket.TermsOnly, position).Terms; string(terms) != want {
			t.Errorf("position %d goes by the %s", position, terms)
		}
	}
	if tally := partAt(t, store, nil, 9).Tally; string(tally) != "tally" {
		t.Errorf("the tally is %q", tally)
	}
}

func TestADocketLastsForARetentionFromItsOwnTimeAndLeavesNothing(t *testing.T) {
	store, state, tb := newStore()
	store.Revise(key, docket.Verdict{Terms: []byte("terms"), KeptFromMS: state.NowMs + 5000}, 0, nil)
	state.NowMs += 5999
	if store.Expire(); partAt(t, store, docket.TermsOnly, 1).Terms == nil {
		t.Fatal("it has gone early")
	}
	if state.NowMs++; partAt(t, store, docket.TermsOnly, 1).Terms != nil {
		t.Error("it is shown until it is deleted")
	}
	if store.Expire(); len(tb.Keys("", "\xff", -1)) > 0 {
		t.Errorf("it has left %q", tb.Keys("", "\xff", -1))
	}
}
