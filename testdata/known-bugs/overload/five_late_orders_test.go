// Copy to: internal/lab/sim

package sim

import "testing"

func TestAHealedCellWithADeadlineOfHalfASecondServesOneOfFiveOrders(t *testing.T) {
	if err := raiseLibrary(277037345631985).Err; err != nil {
		t.Error(err)
	}
}
