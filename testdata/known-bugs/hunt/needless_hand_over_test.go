// Copy to: internal/lab/sim

package sim

import (
	"io"
	"testing"

	"larchfield.example/unidose/internal/lab/pharmacysim"
)

// The lead has left a slow replica for a healthy one, which hands it on nine seconds later.
func TestAHealthyLeaderKeepsTheLeadThatItTookFromASlowOne(t *testing.T) {
	if result := Run(pharmacysim.Workload, 259626182660192, io.Discard); result.Err != nil {
		t.Error(result.Err)
	}
}
