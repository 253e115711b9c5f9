package operator_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/pharmacy"
)

func TestAForgottenDoseCountsForAWholeDayThoughTheSystemsClocksAreSlow(t *testing.T) {
	w := newWard(t)
	w.lead = -5 * time.Hour
	w.dispense("kept", "bob", et.Free)
	backup := w.Backup()
	w.Tick(time.Hour)
	w.dispense("lost", "ann", et.Free)
	w.Tick(time.Hour)
	w.restore(backup)
	w.unfence()
	w.Tick(23*time.Hour - time.Second)
	w.wantCounted("ann", 1, 0)
	w.Tick(2 * time.Second)
	w.wantCounted("ann", 0, 0)
}

func TestAnOrderWhoseRecordHasJustExpiredTakesNoForgottenOrdersPosition(t *testing.T) {
	w := newWard(t)
	w.lead = time.Minute
	w.dispense("expired", "bob", et.Free)
	backup := w.Backup()
	w.Tick(et.Retention + time.Second)
	w.dispense("lost", "ann", et.Free)
	w.restore(backup)
	w.unfence()
	if lost := w.Lookup("lost"); lost.Position != 2 || w.Record(et.Hospital, "expired") != nil {
		t.Errorf("the forgotten order is %+v, or the expired one has come back", lost)
	}
}

func TestAnOrderInFlightStillKnowsWhoResentItThroughAnotherDoor(t *testing.T) {
	w := newWard(t)
	order := w.Order("7", "ann", "saline")
	w.Offer(order)
	order.Origin = pharmacy.Origin{Door: "hl7", Namespace: "EPIC"}
	w.Offer(order)
	backup := w.Backup()
	w.answer("formulary", et.Free)
	w.finish()
	w.restore(backup)
	w.unfence()
	if order.Namespace = "ORSYS"; w.Offer(order).Refusal != engine.Taken {
		t.Error("another sender's order passed for a resend, so its dose would be dropped")
	}
}

func TestAForgottenOrderThatOnlyItsBillShowsIsAnIncidentAndKeepsItsID(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	lost := w.dispense("lost", "ann", et.Priced)
	w.restore(backup)
	w.unfence(withoutTheCabinetsLines, func(r *operator.Replay) { r.Despite = []string{"a:1:h1:lost:billing:1"} })
	if receipt := w.Offer(lost); receipt.Refusal != engine.Taken || w.OpenIncidents() != 1 {
		t.Errorf("a resend got %+v, and the incidents are %v", receipt, w.Incidents())
	}
}
