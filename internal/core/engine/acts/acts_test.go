package acts_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/acts"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestActsAreDatedKeptInOrderAndKnownWhenResent(t *testing.T) {
	state, tb := &wire.EngineState{}, tabletest.New()
	log := acts.New(state, tb)
	for id := range uint64(3) {
		state.NowMs += 10
		log.FileOnce(&wire.Act{Id: id})
	}
	log.File(&wire.Act{Id: 3})
	var dates []int64
	for encoded := range acts.After(tb.Get, 1, log.Count()) {
		act := &wire.Act{}
		if err := act.UnmarshalVT(encoded); err != nil {
			t.Fatal(err)
		}
		dates = append(dates, act.AtMs)
	}
	if !slices.Equal(dates, []int64{20, 30, 30}) || !log.Has(2) || log.Has(3) {
		t.Errorf("the dates are %v, and it knows 2: %t, and 3: %t", dates, log.Has(2), log.Has(3))
	}
}
