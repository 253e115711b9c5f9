// Copy to: internal/ops/operator

package operator_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The cell's own dose shows no lag, so the first run takes back the correction that the resend's date needs.
func TestAResentDoseCountsForAWholeDayThoughTheFirstRunsLogsLackedIt(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	w.wantAWholeDayForAResentDoseThatTheFirstRunsLogsLack()
}
