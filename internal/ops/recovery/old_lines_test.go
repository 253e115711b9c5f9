package recovery_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestABackupsParkedOrderIsNotBilledAgainOnceItsBillHasBeenRotatedAway(t *testing.T) {
	w := newWard(t, deferBilling)
	w.takeBillingAway()
	w.dispense("old", "ann", et.Priced)
	backup := w.Backup()
	w.Open("billing", et.Ordered|et.Settle)
	w.answer("billing", billed)
	w.Tick(et.Retention + 24*time.Hour)
	w.dispense("new", "bob", et.Priced)
	w.restore(backup)
	w.wantSign("billing: its log begins after", w.withoutTheFirstBill)
}

func TestALogInTheWrongZoneRaisesNoIncidentForAnExpiredOrder(t *testing.T) {
	w := newWard(t)
	w.lead = 9 * time.Hour
	w.dispense("old", "ann", et.Free)
	w.Tick(et.Retention + time.Minute)
	w.dispense("new", "bob", et.Free)
	w.reconcile("cabinet")
	if incidents := w.IncidentsOf(et.Hospital, "old"); len(incidents) > 0 {
		t.Errorf("it raised %v", incidents)
	}
}
