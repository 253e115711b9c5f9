// Copy to: internal/ops/operator

package operator_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The snapshot has a record, but no line of the logs is of a call that it knows, so none shows how far behind the cell was.
func TestLostTimeAgesADoseThoughTheCellRemembersNoCall(t *testing.T) {
	w := newWard(t)
	w.Close("formulary")
	w.Offer(w.Order("failed", "bob", "saline"))
	w.Tick(et.Deadline + time.Second)
	snapshot := w.Backup()
	w.Open("formulary", et.Ordered|et.Settle)
	w.Tick(time.Minute)
	w.dispense("lost", "ann", et.Free)
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.confirmAndUnfence()
	w.Tick(13*time.Hour + 31*time.Minute)
	w.wantCounted("ann", 0, 0)
}
