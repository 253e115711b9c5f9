package rollcall_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/rollcall"
	"larchfield.example/unidose/internal/core/wire"
)

func TestTheLostTimeBeginsAtTheEarliestStartThatAWitnessMissed(t *testing.T) {
	// Start n comes after entry 100n, at the time 1000n, and hears those witnesses.
	both, one := []string{"near", "far"}, []string{"near"}
	for name, c := range map[string]struct {
		starts [][]string
		lost   *wire.Point
		fence  *wire.Fence
		wantMS int64
	}{
		"it is fenced as it starts":         {starts: [][]string{both, nil}, lost: &wire.Point{Index: 250, AtMs: 2500}, wantMS: 2000},
		"it has served and started again":   {starts: [][]string{both, one, one, nil}, lost: &wire.Point{Index: 900, AtMs: 9000}, wantMS: 2000},
		"the witness has since been heard":  {starts: [][]string{one, both, nil}, lost: &wire.Point{Index: 350, AtMs: 3500}, wantMS: 3000},
		"it went back with no start":        {starts: [][]string{both}, lost: &wire.Point{Index: 250, AtMs: 2500}},
		"the lost entry is an earlier one":  {starts: [][]string{both, nil}, lost: &wire.Point{Index: 150, AtMs: 2500}},
		"the lost entry's time is earlier":  {starts: [][]string{both, nil}, lost: &wire.Point{Index: 250, AtMs: 1500}},
		"a backup has fenced it":            {starts: [][]string{nil}, lost: &wire.Point{Index: 90, AtMs: 950}, fence: &wire.Fence{RememberedMs: 900}, wantMS: 900},
		"a witness disproves the fence too": {starts: [][]string{nil}, lost: &wire.Point{Index: 80, AtMs: 800}, fence: &wire.Fence{RememberedMs: 900}},
	} {
		state := &wire.EngineState{}
		roll := rollcall.New(state)
		for i, heard := range c.starts {
			n := uint64(i + 1)
			state.Lineage, state.NowMs = &wire.Lineage{Index: 100*n + 1}, 1000*int64(n)
			roll.Begin(n, []string{"near", "far"})
			for _, witness := range heard {
				roll.MarkPresent(&wire.Testimony{Witness: witness, RollCall: n})
			}
		}
		if got := roll.SharedMS(c.lost, c.fence); got != c.wantMS {
			t.Errorf("%s: got %d, want %d", name, got, c.wantMS)
		}
	}
}
