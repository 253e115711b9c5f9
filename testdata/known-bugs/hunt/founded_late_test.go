// Copy to: internal/lab/sim

package sim

import (
	"testing"

	"larchfield.example/unidose/internal/lab/pharmacysim"
)

func TestACellThatTakesItsTimeFromDelayedHeartbeatsAgesNoTaskAtItsNextOutage(t *testing.T) {
	if result := Run(pharmacysim.Workload, 120260607146419, nil); result.Err != nil {
		t.Error(result.Err)
	}
}
