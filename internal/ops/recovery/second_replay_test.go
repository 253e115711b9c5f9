package recovery_test

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
)

// diesBeforeTheLift takes the place of the last step of a replay.
type diesBeforeTheLift struct{ replaying }

var errDied = errors.New("the command died")

func (diesBeforeTheLift) Act(context.Context, string, *wire.Act) error { return errDied }

// afterAFirstRun has the command die once all its pages are taken, so that the run which follows is a second.
func (w *ward) afterAFirstRun(r *recovery.Replay) {
	first := *r
	first.Cells = diesBeforeTheLift{replaying{ward: w}}
	if err := first.Run(w.t.Context()); !errors.Is(err, errDied) {
		w.t.Fatalf("the first run ended with %v", err)
	}
}

func TestTheLostTimeAgesADoseThoughTheReplayIsRunTwice(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "bob", et.Free)
	snapshot := w.Backup()
	w.Tick(time.Minute)
	w.dispense("lost", "cyd", et.Free)
	w.Tick(10 * time.Hour)
	w.resume(snapshot)
	w.attestAndUnfence(w.afterAFirstRun)
	w.wantCountsFor("bob", 13*time.Hour+29*time.Minute)
}

func TestASecondReplayLeavesAWholeDayToAReleaseThatWasFoundWhileTheCellsTimeWasBehind(t *testing.T) {
	w := newWard(t)
	w.dispense("o", "ann", et.Free)
	snapshot := w.Backup()
	w.Tick(time.Minute)
	w.dispense("lost", "cyd", et.Free)
	w.Tick(10 * time.Hour)
	again := w.secondRelease(snapshot.Now)
	lost := w.logs["cabinet"][1]
	w.logs["cabinet"] = []string{w.logs["cabinet"][0], again}
	w.resume(snapshot)
	w.reconcile("cabinet")
	w.logs["cabinet"] = []string{w.logs["cabinet"][0], lost, again}
	w.confirmAndUnfence(w.afterAFirstRun)
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("ann", 2, 1)
}

func TestASecondReplayLeavesAWholeDayToADoseWhoseResendCameWhileTheCellsTimeWasBehind(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	snapshot, resent := w.Backup(), w.Order("resent", "bob", "saline")
	w.Tick(20 * time.Minute)
	w.Offer(resent)
	w.answer("formulary", et.Free)
	w.finish()
	w.Tick(time.Second)
	w.dispense("lost", "cyd", et.Free)
	w.Tick(10 * time.Hour)
	snapshot.Close("formulary")
	snapshot.Offer(resent) // Its wall clocks have gone on from the snapshot too, and no witness has spoken yet.
	w.resume(snapshot)
	w.confirmAndUnfence(w.afterAFirstRun)
	w.Tick(13*time.Hour + 30*time.Minute - 2*time.Second)
	w.wantCounted("bob", 1, 0)
}

func TestAResentDoseCountsForAWholeDayThoughTheFirstRunsLogsLackedItAndTheCellHadMadeNoCall(t *testing.T) {
	newWard(t).wantAWholeDayForAResentDoseThatTheFirstRunsLogsLack()
}

// The cell's own dose shows no lag, so the first run finds no need for the correction that the resend's date rests on.
func TestAResentDoseCountsForAWholeDayThoughTheFirstRunsLogsLackedIt(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	w.wantAWholeDayForAResentDoseThatTheFirstRunsLogsLack()
}

// wantAWholeDayForAResentDoseThatTheFirstRunsLogsLack has a dose leave at the end of the lost time, and its resend
// come while the cell is behind. The first run's logs were copied before it left, and give no sign of that.
func (w *ward) wantAWholeDayForAResentDoseThatTheFirstRunsLogsLack() {
	snapshot, resent := w.Backup(), w.Order("resent", "bob", "saline")
	w.dispense("lost", "cyd", et.Free)
	copiedTooEarly := w.newReplay()
	w.Tick(10 * time.Hour)
	w.Offer(resent)
	w.answer("formulary", et.Free)
	w.finish()
	snapshot.Close("formulary")
	snapshot.Offer(resent)
	w.resume(snapshot)
	w.confirmAndUnfence(func(*recovery.Replay) { w.afterAFirstRun(&copiedTooEarly) })
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

func TestAnOrderThatWasWaitingInTheBackupKeepsItsDateAfterAReplay(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("waiting", "bob", "saline"))
	backup, admitted := w.Backup(), w.Lookup("waiting").AdmittedAt
	w.Tick(time.Second)
	w.answer("formulary", et.Free)
	w.finish()
	w.restore(backup)
	w.unfence()
	if now := w.Lookup("waiting").AdmittedAt; !now.Equal(admitted) {
		t.Errorf("its admitted_at was %v, and is now %v", admitted, now)
	}
}

// The first run dates the dose by the cell's time, which is still behind, so the later correction must stay whole.
func TestAReplayedDoseCountsForAWholeDayThoughTheTimeWasPutRightBetweenTwoRuns(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	snapshot := w.Backup()
	w.Tick(10 * time.Hour)
	w.dispense("lost", "bob", et.Free)
	now, first := w.Now, w.newReplay()
	w.Cell = snapshot // Its wall clocks go on from the snapshot too.
	w.restore(snapshot)
	w.afterAFirstRun(&first)
	snapshot.Now, snapshot.MonotonicError = now, -10*time.Hour
	w.confirmAndUnfence()
	w.Tick(23*time.Hour + 30*time.Minute - time.Second)
	w.wantCounted("bob", 1, 0)
}

// replayAnOrderThatWaited leaves the cell with a last lookup that came from a log, and long before its release.
func (w *ward) replayAnOrderThatWaited() {
	w.dispense("kept", "ann", et.Free)
	backup := w.Backup()
	w.Tick(time.Second)
	w.Offer(w.Order("waited", "bob", "saline"))
	w.answer("formulary", et.Free)
	w.Tick(10 * time.Second)
	w.finish()
	w.restore(backup)
	w.unfence()
}

func TestAReplayedOrdersWaitForItsReleaseIsNoSignOfASlowFormulary(t *testing.T) {
	w := newWard(t)
	w.replayAnOrderThatWaited()
	backup, order := w.Backup(), w.Order("twice", "cyd", "saline")
	w.Tick(time.Second)
	w.Offer(order)
	w.perform("formulary", et.Free)
	w.Tick(20 * time.Second)
	w.restore(backup.Backup())
	w.unfence()
	w.dispense("twice", "cyd", et.Free)
	was := w.Lookup("twice")
	w.Tick(time.Minute)
	w.restore(backup)
	w.unfence()
	if now := w.Lookup("twice"); !now.AdmittedAt.Equal(was.AdmittedAt) || !reflect.DeepEqual(now.Replies, was.Replies) {
		t.Errorf("it had the date %v and the replies %s, and has %v and %s", was.AdmittedAt, was.Replies, now.AdmittedAt, now.Replies)
	}
}

func TestAReplayedOrderStillShowsALaterReplayThatTheSystemsClocksAreSlow(t *testing.T) {
	w := newWard(t)
	w.lead = -5 * time.Hour
	w.replayAnOrderThatWaited()
	backup := w.Backup()
	w.Tick(time.Hour)
	w.dispense("lost", "cyd", et.Free)
	w.Tick(time.Hour)
	w.restore(backup)
	w.unfence()
	w.Tick(23*time.Hour - time.Second)
	w.wantCounted("cyd", 1, 0)
}
