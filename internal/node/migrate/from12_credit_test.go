package migrate

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAProbeThatIsOutBecomesItsTenantsDebt(t *testing.T) {
	for name, test := range map[string]struct {
		probe uint64
		debts []*wire.Debt
	}{
		"in flight": {7, []*wire.Debt{{Tenant: "h2", Task: 7, Tick: 40}}},
		"resumed":   {1 << 62, []*wire.Debt{{Tenant: "h3", Task: 1 << 62, Tick: 40}}},
		"ended":     {5, nil},
		"none":      {0, nil},
	} {
		tasks := []*wire.Task{{Tenant: "h1", Admission: 6}, {Tenant: "h2", Admission: 7}, {Tenant: "h3", Admission: 2, Resumed: 1 << 62}}
		old := &wire.SystemHealth{Probation: true, StakeTick: 40, Refused: []*wire.RefusedTenant{{Tenant: "h1"}}}
		state := decode(wire.Marshal(&wire.EngineState{Epochs: []*wire.Epoch{{System: "register", Health: old}}, Tasks: tasks}))
		health := state.child(8).child(70)
		health.setUint(5, test.probe)
		health.setUint(14, 3) // The turns that were given up.
		if err := lendToProbes(&disk{state: state}); err != nil {
			t.Fatal(err)
		}
		var got wire.EngineState
		if encoded, err := state.encode(); err != nil || got.UnmarshalVT(encoded) != nil {
			t.Fatalf("%s: %v", name, err)
		}
		want := &wire.SystemHealth{Probation: true, StakeTick: 40, Debts: test.debts}
		if !got.EqualVT(&wire.EngineState{Epochs: []*wire.Epoch{{System: "register", Health: want}}, Tasks: tasks}) {
			t.Errorf("a probe that is %s leaves %v", name, &got)
		}
	}
}
