// Copy to: internal/lab/sim

package sim

import (
	"testing"

	"larchfield.example/unidose/internal/lab/pharmacysim"
)

// Any change of the product draws these runs afresh, so a fix needs a scenario of its own.
func TestAFastCounterDoesNotHoldTheTimeBack(t *testing.T) {
	for _, seed := range []uint64{263440836589795, 160840641070949} {
		if Run(pharmacysim.Workload, seed, nil).Reached["known bug: a fast counter held the time back"] > 0 {
			t.Errorf("in seed %d the cell let time age nothing, though it could tell that it had passed", seed)
		}
	}
}
