// Copy to: internal/lab/sim

package sim

import "testing"

func TestAHealedCellWithADeadlineOfHalfASecondServesOneOfFiveOrders(t *testing.T) {
	if err := Run(twoVersions, 43041793711407, nil).Err; err != nil {
		t.Error(err)
	}
}
