// Copy to: internal/ops/operator

package operator_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The cell is 50 minutes behind when its time is confirmed.
func TestLostTimeOfUnderAnHourAgesADose(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "bob", et.Free)
	snapshot := w.Backup()
	w.Tick(20 * time.Minute)
	w.resume(snapshot)
	w.confirmAndUnfence()
	w.Tick(23*time.Hour + 11*time.Minute)
	w.wantCounted("bob", 0, 0)
}
