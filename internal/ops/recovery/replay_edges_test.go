package recovery_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/pharmacy"
)

// wantCountsFor checks that a patient's one dose counts for that much longer, to within a second.
func (w *ward) wantCountsFor(patient string, longer time.Duration) {
	w.t.Helper()
	w.Tick(longer - time.Second)
	w.wantCounted(patient, 1, 0)
	w.Tick(2 * time.Second)
	w.wantCounted(patient, 0, 0)
}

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
	w.wantCountsFor("ann", 23*time.Hour)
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
	w.unfence(withoutTheCabinetsLines, despite("a:1:h1:lost:billing:1"))
	if receipt := w.Offer(lost); receipt.Refusal != engine.Taken || w.OpenIncidents() != 1 {
		t.Errorf("a resend got %+v, and the incidents are %v", receipt, w.Incidents())
	}
}

// resume puts a snapshot in the cell's place. Its machines have their memory, so its time stands where that was taken.
func (w *ward) resume(snapshot *et.Cell) {
	snapshot.Now, snapshot.MonotonicError = w.Now, snapshot.Now.Sub(w.Now)
	w.Cell = snapshot
}

// confirmAndUnfence has the clocks halt the cell and a witness fence it. The operator comes half an hour later.
func (w *ward) confirmAndUnfence(edits ...func(*recovery.Replay)) { w.confirmThen(false, edits...) }

// attestAndUnfence is for an operator who knows that the cell has done nothing since its time was right.
func (w *ward) attestAndUnfence(edits ...func(*recovery.Replay)) { w.confirmThen(true, edits...) }

func (w *ward) confirmThen(passed bool, edits ...func(*recovery.Replay)) {
	w.restore(w.Cell)
	w.TickWith(30*time.Minute, make(et.Clocks, 5))
	w.confirm(w.Now, passed)
	w.unfence(edits...)
}

func (w *ward) confirm(stated time.Time, passed bool) {
	confirm := &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{TimeMs: stated.UnixMilli(), Passed: passed}}
	w.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: confirm}}})
}

func TestADoseCountsFromItsReleaseThoughTheTimeWasConfirmedOverTheLostTime(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "bob", et.Free)
	snapshot := w.Backup()
	w.Tick(time.Minute)
	w.dispense("lost", "ann", et.Free)
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.attestAndUnfence()
	w.Tick(13*time.Hour + 29*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
	w.Tick(time.Minute)
	w.wantCounted("bob", 0, 0)
	w.wantCounted("ann", 1, 0)
	w.Tick(2 * time.Second)
	w.wantCounted("ann", 0, 0)
}

func TestADoseThatLeftWhileTheCellsTimeWasBehindStillCountsForAWholeDay(t *testing.T) {
	w := newWard(t)
	snapshot := w.Backup()
	w.Tick(time.Hour)
	w.dispense("lost", "ann", et.Free)
	w.Tick(10 * time.Hour)
	early := snapshot.Order("early", "bob", "saline")
	w.resume(snapshot)
	w.Offer(early) // No witness has spoken yet.
	w.answer("formulary", et.Free)
	w.finish()
	w.confirmAndUnfence()
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

func TestADoseThatLeftUnheardWhileTheCellsTimeWasBehindStillCountsForAWholeDay(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("waiting", "bob", "saline"))
	w.answer("formulary", et.Free)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.perform("cabinet", et.Released) // No witness has spoken yet, and the reply is lost.
	w.confirmAndUnfence()
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

func TestTheLostTimeAgesADoseThoughThereIsNothingToReplay(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "bob", et.Free)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.attestAndUnfence()
	w.wantCountsFor("bob", 13*time.Hour+30*time.Minute)
}

func TestADoseThatLeftWhileTheCellsTimeWasBehindCountsForAWholeDayThoughItsLineHasNoTime(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	w.Offer(w.Order("waiting", "bob", "saline"))
	w.answer("formulary", et.Free)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.lead = time.Unix(0, 0).Sub(w.Now)
	w.finish()
	w.confirmAndUnfence()
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

func TestLostTimeOfUnderAnHourAgesADoseAsFarAsThreeClocksBearItOut(t *testing.T) {
	for name, tooFar := range map[string]time.Duration{"the step is right": 0, "the typed time is too late": 4 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.dispense("kept", "bob", et.Free)
			snapshot := w.Backup()
			w.Tick(20 * time.Minute)
			w.resume(snapshot)
			w.restore(w.Cell)
			w.TickWith(0, et.Clocks{0, 0, 0, tooFar, tooFar})
			w.confirm(w.Now.Add(tooFar), true)
			w.unfence()
			w.TickWith(23*time.Hour+38*time.Minute, make(et.Clocks, 5))
			w.wantCounted("bob", 1, 0)
			w.TickWith(4*time.Minute, make(et.Clocks, 5))
			w.wantCounted("bob", 0, 0)
		})
	}
}

func TestTheLostTimeAgesADoseThoughABillWasMadeLateInIt(t *testing.T) {
	w := newWard(t, deferBilling)
	w.takeBillingAway()
	w.dispense("owed", "bob", et.Priced)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.Open("billing", et.Ordered|et.Settle)
	w.Tick(100 * time.Millisecond)
	w.answer("billing", billed)
	w.resume(snapshot)
	w.attestAndUnfence()
	w.Tick(13*time.Hour + 29*time.Minute)
	w.wantCounted("bob", 1, 0)
	w.Tick(2 * time.Minute)
	w.wantCounted("bob", 0, 0)
}

func TestABilledDoseThatLeftWhileTheCellsTimeWasBehindCountsForAWholeDayThoughTheCabinetsLogLacksIt(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("waiting", "bob", "saline"))
	w.answer("formulary", et.Priced)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.finish()
	w.confirmAndUnfence(withoutTheCabinetsLines, func(r *recovery.Replay) { r.Despite = []string{recovery.DespiteLostAt, "a:1:h1:waiting:cabinet:1"} })
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

func TestTheLostTimeAgesADoseThoughTheSnapshotHadNoOrder(t *testing.T) {
	w := newWard(t)
	snapshot := w.Backup()
	w.Tick(time.Minute)
	w.dispense("lost", "ann", et.Free)
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.attestAndUnfence()
	w.wantCountsFor("ann", 13*time.Hour+30*time.Minute)
}

func TestACallThatARestoredCellRepeatedDaysLaterIsNoSignOfASlowClock(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.dispense("o", "ann", et.Free)
	w.Tick(48 * time.Hour)
	backup.Tick(48 * time.Hour)
	w.Cell = backup
	w.dispense("o", "ann", et.Free) // No witness has spoken yet, and its calls get the same ids.
	w.restore(w.Cell)
	if w.unfence(); w.OpenIncidents() != 1 {
		t.Errorf("the incidents are %v", w.Incidents())
	}
}

// restoredAfterASecondRelease has released one order twice, 19 hours apart, and remembers only the first time.
func restoredAfterASecondRelease(t *testing.T) *ward {
	w := newWard(t)
	blank := w.Backup()
	w.dispense("o", "ann", et.Free)
	w.Tick(19 * time.Hour)
	first := w.Backup()
	blank.Tick(19 * time.Hour)
	w.Cell = blank
	w.dispense("o", "ann", et.Free) // No witness has spoken yet, and its calls get the same ids.
	w.restore(first)
	return w
}

func TestASecondReleaseUnderTheSameIDCountsForItsOwnDayAfterAnotherRestore(t *testing.T) {
	w := restoredAfterASecondRelease(t)
	w.unfence()
	w.Tick(24*time.Hour - time.Second)
	w.wantCounted("ann", 1, 1)
	w.Tick(2 * time.Second)
	w.wantCounted("ann", 0, 1)
}

func TestAForgottenDoseCountsForAWholeDayThoughTheStepOverTheLostTimeWentTooFar(t *testing.T) {
	const tooFar = 8 * time.Minute
	for name, hadOrder := range map[string]bool{"the snapshot had an order": true, "it had none": false} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			if hadOrder {
				w.dispense("kept", "bob", et.Free)
			}
			snapshot := w.Backup()
			w.Tick(20 * time.Minute)
			w.dispense("lost", "ann", et.Free)
			w.resume(snapshot)
			w.restore(w.Cell)
			w.TickWith(0, et.Clocks{0, 0, 0, tooFar, tooFar})
			w.confirm(w.Now.Add(tooFar), false)
			w.unfence()
			w.TickWith(24*time.Hour-time.Second, make(et.Clocks, 5))
			w.wantCounted("ann", 1, 0)
			w.TickWith(2*time.Minute, make(et.Clocks, 5))
			w.wantCounted("ann", 0, 0)
		})
	}
}

func TestASecondReleaseUnderTheSameIDCountsForItsOwnDayIfReconcileFindsIt(t *testing.T) {
	w := restoredAfterASecondRelease(t)
	w.unfence(func(r *recovery.Replay) { r.Logs["cabinet"] = file(w.logs["cabinet"][0]) }) // It was copied too early.
	w.Tick(time.Hour)
	w.reconcile("cabinet")
	w.Tick(23*time.Hour - time.Second)
	w.wantCounted("ann", 1, 1)
	w.Tick(2 * time.Second)
	w.wantCounted("ann", 0, 1)
}

func TestACallThatARestoredCellNeverGotOutIsNoSignOfASlowClock(t *testing.T) {
	for _, lost := range []time.Duration{19 * time.Hour, 48 * time.Hour} {
		t.Run(lost.String(), func(t *testing.T) {
			w := newWard(t)
			backup := w.Backup()
			w.dispense("o", "ann", et.Free)
			w.dispense("other", "bob", et.Free)
			w.Tick(lost)
			backup.Tick(lost)
			w.Cell = backup
			w.Offer(w.Order("o", "ann", "saline")) // No witness has spoken yet, and its calls get the same ids.
			w.answer("formulary", et.Free)
			w.restore(w.Cell)
			w.unfence()
			w.Tick(5*time.Hour + time.Second)
			w.wantCounted("bob", 0, 0)
		})
	}
}
