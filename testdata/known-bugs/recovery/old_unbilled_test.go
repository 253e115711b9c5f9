// Copy to: internal/ops/operator

package operator_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAForgottenOrderThatIsOlderThanRetentionIsStillBilled(t *testing.T) {
	w := newWard(t, deferBilling)
	w.dispense("billed", "bob", et.Priced)
	backup := w.Backup()
	w.takeBillingAway()
	w.dispense("owed", "ann", et.Priced)
	w.Tick(et.Retention + 24*time.Hour)
	if w.Parked() != 1 {
		t.Fatal("the order was not waiting for its bill")
	}
	w.restore(backup)
	w.unfence()
	w.Tick(100 * time.Millisecond)
	w.WantSent("billing", "owed")
}
