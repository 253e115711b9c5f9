// Copy to: internal/ops/operator

package operator_test

import "testing"

// The snapshot's only order is in flight, and no line shows how far behind the cell was when it came.
func TestTheLostTimeAgesADoseThoughTheSnapshotsOnlyOrderWasWaiting(t *testing.T) {
	wantLostTimeAgesADoseAfterAnOrderThatMadeNoCall(t, 0)
}
