package operator

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func TestARevocationMustLeaveThreeWorkingReplicas(t *testing.T) {
	deployment, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{Cells: 2}) // Cell b is down, and is not concerned.
	if err != nil {
		t.Fatal(err)
	}
	revocations := []*wire.Revocation{{Node: "a3", Below: 2}, {Node: "a4", Below: 2}, {Node: "a5", Below: 2}}
	for a3, c := range map[string]struct {
		holding *wire.Holding
		enough  bool
	}{
		"has its new key":           {&wire.Holding{Generation: 2}, true},
		"has its old key":           {&wire.Holding{Generation: 1}, false},
		"is down":                   {nil, false},
		"is renewed but recovering": {&wire.Holding{Generation: 2, Recovering: true}, false},
	} {
		held := holdings{"a1": {Generation: 1}, "a2": {Generation: 1}, "a3": c.holding, "a4": {Generation: 1}, "a5": {Generation: 1}}
		if err := checkSurvival(deployment, held, revocations); (err == nil) != c.enough {
			t.Errorf("if a3 %s: %v", a3, err)
		}
	}
}
