package migrate

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

func TestOnlyACellWithAFactInFlightIsHaltedUntilItsFirstEntry(t *testing.T) {
	for name, test := range map[string]struct {
		id            string
		before, after []string
	}{
		"an order":       {"o1", nil, nil},
		"a movement":     {"m1~m", nil, []string{engine.CallingRoll}},
		"fenced":         {"m1~m", []string{engine.Fenced}, []string{engine.Fenced, engine.CallingRoll}},
		"in a roll call": {"m1~m", []string{engine.CallingRoll}, []string{engine.CallingRoll}},
	} {
		state := decode(wire.Marshal(&wire.EngineState{Halts: test.before, Tasks: []*wire.Task{{Id: "o0"}, {Id: test.id}}}))
		if err := letFactsGoOn(&disk{state: state}); err != nil {
			t.Fatal(err)
		}
		var got wire.EngineState
		if encoded, err := state.encode(); err != nil || got.UnmarshalVT(encoded) != nil || !slices.Equal(got.Halts, test.after) {
			t.Errorf("%s: the halts are %q (%v)", name, got.Halts, err)
		}
	}
}
