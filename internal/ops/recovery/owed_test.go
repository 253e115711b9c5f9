package recovery_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
)

func (w *ward) wantSign(sign string, edit func(*recovery.Replay)) {
	w.t.Helper()
	r := w.newReplay()
	edit(&r)
	if err := r.Run(w.t.Context()); !errors.Is(err, operator.ErrNotWhole) || !strings.Contains(err.Error(), sign) {
		w.t.Fatalf("the replay ended with %v, want the sign %q", err, sign)
	}
}

func TestAMissingMiddleFileOfBillingsLogIsRefused(t *testing.T) {
	w := newWard(t, deferBilling)
	backup := w.Backup()
	for _, id := range []string{"first", "second", "third"} {
		w.dispense(id, "patient-"+id, et.Priced)
		w.Tick(time.Second)
		w.dispense("free-after-"+id, "patient-"+id, et.Free)
		w.Tick(time.Second)
	}
	w.takeBillingAway()
	w.dispense("owed", "ann", et.Priced)
	w.restore(backup)
	bills := w.logs["billing"]
	w.wantSign("billing:2: a file may be missing", func(r *recovery.Replay) { r.Logs["billing"] = slices.Concat(file(bills[0]), file(bills[2])) })

	// The last file is the one that billing began at its restart.
	w.unfence(func(r *recovery.Replay) {
		r.Logs["billing"] = slices.Concat(file(bills[0]), file(bills[1]), file(bills[2]), file())
	})
	w.Tick(100 * time.Millisecond)
	w.WantSent("billing", "owed")
}

func TestBillsThatWerePendingAtTheLossAreNoSignWhereverTheLogWasRotated(t *testing.T) {
	for rotated := range 4 {
		w := newWard(t, deferBilling)
		backup := w.Backup()
		for _, id := range []string{"first", "second", "third"} {
			w.dispense(id, "patient-"+id, et.Priced)
			w.Tick(time.Second)
		}
		w.takeBillingAway()
		w.dispense("owed", "ann", et.Priced)
		w.dispense("owed-too", "bob", et.Priced)
		w.restore(backup)
		bills := w.logs["billing"]
		w.unfence(func(r *recovery.Replay) {
			r.Logs["billing"] = slices.Concat(file(bills[:rotated]...), file(bills[rotated:]...), file())
		})
		w.Tick(100 * time.Millisecond)
		w.WantSent("billing", "owed", "owed-too")
	}
}

func TestAnOwedBillThatIsOlderThanRetentionIsNotDroppedInSilence(t *testing.T) {
	for name, c := range map[string]struct {
		edit   func(r *recovery.Replay, start time.Time)
		billed []string
	}{
		"it is made on the operator's word": {func(r *recovery.Replay, start time.Time) { r.WholeSince = start }, []string{"owed"}},
		"it is given up on purpose":         {func(r *recovery.Replay, _ time.Time) { r.Despite = []string{recovery.DespiteLostAt, "billing:old"} }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t, deferBilling)
			start, backup := w.Now, w.Backup()
			w.dispense("billed", "bob", et.Controlled)
			w.takeBillingAway()
			w.dispense("owed", "ann", et.Priced)
			w.Tick(et.Retention + time.Hour)
			w.restore(backup)
			w.wantSign("billing:old: ", func(*recovery.Replay) {})
			w.wantSign("billing:old: ", func(r *recovery.Replay) { r.WholeSince = start.Add(time.Minute) })
			w.unfence(func(r *recovery.Replay) { c.edit(r, start) })
			w.Tick(100 * time.Millisecond)
			w.WantSent("billing", c.billed...)
		})
	}
}

func TestOldOrdersThatOweNothingHoldUpNoReplay(t *testing.T) {
	w := newWard(t, deferBilling)
	backup := w.Backup()
	w.dispense("rotated-away", "ann", et.Priced)
	w.logs["billing"] = nil
	w.Tick(time.Second)
	w.dispense("billed", "bob", et.Controlled)
	w.dispense("free", "cat", et.Free)
	w.Tick(et.Retention + time.Hour)
	w.restore(backup)
	w.unfence()
	w.Tick(100 * time.Millisecond)
	w.WantSent("billing")
}
