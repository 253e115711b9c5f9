// Copy to: internal/ops/operator

package operator_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// No line of the logs is of a call that the snapshot knows, so none shows how far behind the cell was.
func TestLostTimeAgesADoseThoughTheCellRemembersNoCall(t *testing.T) {
	w := newWard(t)
	snapshot := w.Backup()
	w.Tick(time.Minute)
	w.dispense("lost", "ann", et.Free)
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.confirmAndUnfence()
	w.Tick(13*time.Hour + 31*time.Minute)
	w.wantCounted("ann", 0, 0)
}
