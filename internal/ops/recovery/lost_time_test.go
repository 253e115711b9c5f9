package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/recovery"
)

// lacking leaves one line out of a system's log, and goes on despite the call that is then missed.
func (w *ward) lacking(system string, line int, call string) func(*recovery.Replay) {
	return func(r *recovery.Replay) {
		lines := w.logs[system]
		r.Logs[system], r.Despite = file(append(lines[:line:line], lines[line+1:]...)...), []string{recovery.DespiteLostAt, call}
	}
}

func TestTheLostTimeAgesADoseThoughABillWasLateAndAnotherOrdersLineIsMissing(t *testing.T) {
	for system, listing := range map[string]string{"formulary": et.Free, "cabinet": et.Priced} {
		t.Run(system, func(t *testing.T) {
			w := newWard(t, deferBilling)
			w.dispense("other", "ann", listing)
			w.takeBillingAway()
			w.dispense("owed", "bob", et.Priced)
			snapshot := w.Backup()
			w.Tick(10 * time.Hour)
			w.Open("billing", et.Ordered|et.Settle)
			w.Tick(100 * time.Millisecond)
			w.answer("billing", billed)
			w.resume(snapshot)
			w.attestAndUnfence(w.lacking(system, 0, "a:1:h1:other:"+system+":1"))
			w.Tick(13*time.Hour + 29*time.Minute)
			w.wantCounted("bob", 1, 0)
			w.Tick(2 * time.Minute)
			w.wantCounted("bob", 0, 0)
		})
	}
}

func TestAFreeDoseThatLeftWhileTheCellsTimeWasBehindCountsForAWholeDayThoughItsLineIsMissing(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	w.Tick(time.Second)
	w.Offer(w.Order("waiting", "bob", "saline"))
	w.answer("formulary", et.Free)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.finish()
	w.confirmAndUnfence(w.lacking("cabinet", 1, "a:2:h1:waiting:cabinet:1"))
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

// The resumed machines' wall clocks go on from the snapshot too, so this dose's stamp is the earlier of the two.
func TestAFreeDoseWhoseLineIsMissingCountsForAWholeDayThoughAnEarlierLeadersClockWasFast(t *testing.T) {
	w := newWard(t)
	w.Now, w.lead = w.Now.Add(time.Minute), -time.Minute
	w.dispense("kept", "ann", et.Free)
	w.Now, w.lead = w.Now.Add(-time.Minute), 0
	w.Tick(time.Second)
	w.Offer(w.Order("waiting", "bob", "saline"))
	w.answer("formulary", et.Free)
	w.lead = 10 * time.Hour
	w.finish()
	behind := w.Backup()
	w.Now, w.lead = w.Now.Add(10*time.Hour), 0
	w.resume(behind)
	w.confirmAndUnfence(w.lacking("cabinet", 1, "a:2:h1:waiting:cabinet:1"))
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

func TestTheLostTimeAgesADoseWhoseLineIsMissing(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "bob", et.Priced)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.attestAndUnfence(w.lacking("cabinet", 0, "a:1:h1:kept:cabinet:1"))
	w.Tick(13*time.Hour + 29*time.Minute)
	w.wantCounted("bob", 1, 0)
	w.Tick(2 * time.Minute)
	w.wantCounted("bob", 0, 0)
}

func TestTheLostTimeAgesADoseThoughTheCellRemembersNoCall(t *testing.T) {
	wantLostTimeAgesADoseAfterAnOrderThatMadeNoCall(t, et.Deadline+time.Second)
}

func TestTheLostTimeAgesADoseThoughTheSnapshotsOnlyOrderWasWaiting(t *testing.T) {
	wantLostTimeAgesADoseAfterAnOrderThatMadeNoCall(t, 0)
}

// wantLostTimeAgesADoseAfterAnOrderThatMadeNoCall takes the snapshot once its only order has waited that long.
func wantLostTimeAgesADoseAfterAnOrderThatMadeNoCall(t *testing.T, waited time.Duration) {
	w := newWard(t)
	w.Close("formulary")
	w.Offer(w.Order("failed", "bob", "saline"))
	w.Tick(waited)
	snapshot := w.Backup()
	w.Tick(time.Minute)
	w.Open("formulary", et.Ordered|et.Settle)
	w.dispense("lost", "ann", et.Free)
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.attestAndUnfence()
	w.wantCountsFor("ann", 13*time.Hour+30*time.Minute)
}

func TestADoseThatLeftWhileTheCellsTimeWasBehindCountsForAWholeDayThoughItWasTheCellsFirst(t *testing.T) {
	w := newWard(t)
	snapshot, early := w.Backup(), w.Order("early", "bob", "saline")
	w.dispense("lost", "ann", et.Free)
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.Offer(early) // No witness has spoken yet.
	w.answer("formulary", et.Free)
	w.finish()
	w.confirmAndUnfence()
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

// secondRelease returns the line of another attempt, made now, at the cabinet's first call, which was made then.
func (w *ward) secondRelease(then time.Time) string {
	return strings.NewReplacer("cabinet:1", "cabinet:2", `"cabinet0"`, `"again"`, `"remaining":96`, `"remaining":95`,
		fmt.Sprint(then.UnixMicro()), fmt.Sprint(w.Now.UnixMicro())).Replace(w.logs["cabinet"][0])
}

func TestASecondReleaseThatWasFoundWhileTheCellsTimeWasBehindCountsForAWholeDay(t *testing.T) {
	w := newWard(t)
	w.dispense("o", "ann", et.Free)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.logs["cabinet"] = append(w.logs["cabinet"], w.secondRelease(snapshot.Now))
	w.resume(snapshot)
	w.reconcile("cabinet")
	w.wantCounted("ann", 2, 1)
	w.confirmAndUnfence()
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("ann", 2, 1) // The first has the same date, so it lasts as long.
}

// The line is dated as of the replay, which is after the correction, so its window reaches over the lost time.
func TestALoggedDoseIsWithinItsLimitThoughTheTimeWasConfirmedOverTheLostTimeAndTheSystemsClocksAreFast(t *testing.T) {
	w := newWard(t)
	w.lead = 40 * time.Minute
	for _, id := range []string{"1", "2", "3", "4"} {
		w.dispense(id, "bob", et.Free)
	}
	w.Tick(15 * time.Hour)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.dispense("lost", "bob", et.Free)
	state := w.Lookup("lost").State
	w.resume(snapshot)
	w.attestAndUnfence()
	if now := w.Lookup("lost").State; now != state || w.OpenIncidents() != 0 {
		t.Errorf("it was %s, and is now %s, with the incidents %v", state, now, w.Incidents())
	}
}

func TestTheEarlierOfTwoResendsThatCameWhileTheCellsTimeWasBehindCountsForAWholeDay(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	snapshot := w.Backup()
	first, second := w.Order("first", "bob", "saline"), w.Order("second", "cyd", "saline")
	w.Tick(10 * time.Hour)
	w.Offer(first)
	w.answer("formulary", et.Free)
	w.finish()
	w.Offer(second)
	w.answer("formulary", et.Free)
	w.finish()
	snapshot.Close("formulary")
	snapshot.Offer(first)
	snapshot.Tick(20 * time.Second)
	snapshot.Offer(second)
	w.Tick(20 * time.Second)
	w.resume(snapshot)
	w.confirmAndUnfence()
	w.Tick(23*time.Hour + 30*time.Minute - 21*time.Second)
	w.wantCounted("bob", 1, 0)
}

// The machines are resumed with their memory, ten hours behind, and take an order that had been waiting at its sender.
// They are then rebooted, which puts their clocks right. In the control, the cell hears right clocks before that.
func TestADoseCountsForAWholeDayThoughItsResumedCellIsRebootedWhileBehind(t *testing.T) {
	const lost = 10 * time.Hour
	play := func(t *testing.T, beforeTheReboot func(*ward)) {
		w := newWard(t)
		snapshot, order := w.Backup(), w.Order("o", "bob", "saline")
		w.Tick(lost)
		w.resume(snapshot)
		w.Stamps = false
		w.TickWith(time.Second, et.Clocks{-lost, -lost, -lost, -lost, -lost})
		w.Dispense(order)
		left := w.Now
		beforeTheReboot(w)
		w.Outage(time.Minute, make(et.Clocks, 5))
		w.confirm(w.Now, false)
		for w.Now.Sub(left) < 24*time.Hour {
			if len(w.Doses("bob", w.LastPosition()).Doses) == 0 {
				t.Fatalf("the dose no longer counts after %v", w.Now.Sub(left))
			}
			w.Tick(time.Hour)
		}
	}
	t.Run("control", func(t *testing.T) { play(t, func(w *ward) { w.TickWith(time.Second, make(et.Clocks, 5)) }) })
	t.Run("rebooted first", func(t *testing.T) { play(t, func(*ward) {}) })
}
