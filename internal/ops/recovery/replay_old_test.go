package recovery_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
)

func TestAForgottenOrderThatIsOlderThanRetentionIsStillBilled(t *testing.T) {
	w := newWard(t, deferBilling)
	start := w.Now
	w.dispense("expired", "bob", et.Controlled)
	backup := w.Backup()
	w.dispense("billed", "cat", et.Priced)
	w.dispense("reused", "dan", et.Priced)
	w.takeBillingAway()
	w.dispense("owed", "ann", et.Priced)
	w.Tick(et.Retention + time.Hour)
	w.dispense("reused", "eve", et.Free)
	w.Tick(time.Hour)
	w.restore(backup)
	w.unfence(func(r *recovery.Replay) { r.WholeSince = start })
	w.Tick(100 * time.Millisecond)
	w.WantSent("billing", "owed")
	w.wantCounted("ann", 0, 0)
	w.wantCounted("eve", 1, 0)
	if owed := w.Lookup("owed"); owed.Position != 4 || w.Record(et.Hospital, "expired") != nil {
		t.Fatalf("the order is %+v, or the expired one has come back", owed)
	}
}

func TestAnOldOrderIsNotBilledAgainBecauseItsBillWasRotatedAway(t *testing.T) {
	for name, registeredLate := range map[string]bool{"on the operator's word": false, "since its last call is recent": true} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			start, backup := w.Now, w.Backup()
			w.Offer(w.Order("old", "ann", "saline"))
			w.answer("formulary", et.Controlled)
			w.answer("cabinet", et.Released)
			w.answer("billing", billed)
			if registeredLate {
				w.lead, start = 2*time.Hour, time.Time{}
			}
			w.answer("register", `{"entry":1}`)
			w.lead, w.logs["billing"] = 0, nil
			w.Tick(et.Retention + time.Hour)
			w.dispense("new", "bob", et.Priced)
			w.restore(backup)
			r := w.newReplay()
			r.WholeSince = start
			if err := r.Run(t.Context()); !errors.Is(err, operator.ErrNotWhole) || !strings.Contains(err.Error(), "billing: its log begins after") {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

func TestAnOldOrderThatWasBilledLateNeedsNoLogOfACallThatItNeverOwed(t *testing.T) {
	for name, refused := range map[string]bool{"its replies say so": false, "the cabinet's reply can't be read": true} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t, deferBilling)
			backup := w.Backup()
			w.takeBillingAway()
			w.dispense("old", "ann", et.Priced)
			w.Tick(et.Retention + time.Hour)
			w.Open("billing", et.Ordered|et.Settle)
			w.Tick(100 * time.Millisecond)
			w.answer("billing", billed)
			w.restore(backup)
			if refused {
				w.logs["cabinet"][0] = strings.Replace(w.logs["cabinet"][0], `"released":true`, `"released":"yes"`, 1)
				w.wantSign("register: its log begins after", func(*recovery.Replay) {})
				return
			}
			w.unfence()
			w.Want("old", "dispensed")
			w.WantSent("billing")
		})
	}
}

// A reply with a broken field that the rules don't read is abridged, and the task goes by what is left.
func TestAnOldOrderIsNotBilledAgainBecauseItsReleaseHasABrokenExtraField(t *testing.T) {
	for sign, split := range map[string]bool{"billing: its log begins after": false, "billing:2: a file may be missing": true} {
		t.Run(sign, func(t *testing.T) {
			w := newWard(t)
			start, backup := w.Now, w.Backup()
			w.dispense("before", "cat", et.Priced)
			w.Tick(time.Minute)
			w.dispense("old", "ann", et.Priced)
			w.Tick(et.Retention + time.Hour)
			w.dispense("new", "bob", et.Priced)
			w.restore(backup)
			w.logs["cabinet"][1] = strings.Replace(w.logs["cabinet"][1], `"released":true`, `"released":true,"weight":NaN`, 1)
			w.wantSign(sign, func(r *recovery.Replay) {
				r.WholeSince, r.Logs["billing"] = start.Add(time.Second), file(w.logs["billing"][2])
				if split {
					r.Logs["billing"] = append(file(w.logs["billing"][0]), r.Logs["billing"]...)
				}
			})
		})
	}
}

func TestAnOldOrderIsNotReleasedAgainBecauseItsReleaseWasRotatedAway(t *testing.T) {
	w := newWard(t, deferBilling)
	backup := w.Backup()
	w.takeBillingAway()
	w.dispense("old", "ann", et.Priced)
	w.Tick(et.Retention + time.Hour)
	w.Open("billing", et.Ordered|et.Settle)
	w.Tick(100 * time.Millisecond)
	w.answer("billing", billed)
	w.restore(backup)
	w.wantSign("the log of cabinet lacks the call that came before it", withoutTheCabinetsLines)
	w.unfence(withoutTheCabinetsLines, func(r *recovery.Replay) { r.Despite = []string{recovery.DespiteLostAt, "a:1:h1:old:billing:1"} })
	w.Tick(100 * time.Millisecond)
	w.WantSent("cabinet")
}

func TestABillThatARestoredCellRepeatedAfterRetentionIsNoSignOfAMissingRelease(t *testing.T) {
	for name, heard := range map[string]bool{"its reply was heard": true, "its reply was lost": false} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t, deferBilling)
			w.dispense("first", "bob", et.Controlled)
			w.takeBillingAway()
			w.dispense("old", "ann", et.Priced)
			backup := w.Backup()
			w.Open("billing", et.Ordered|et.Settle)
			w.Tick(100 * time.Millisecond)
			w.answer("billing", billed)
			w.Cell = backup
			w.Tick(et.Retention + time.Hour)
			w.Open("billing", et.Ordered|et.Settle) // No witness has spoken yet.
			w.Tick(100 * time.Millisecond)
			if replies := w.perform("billing", billed); heard {
				w.ReplyTo(replies[0][0], replies[0][1])
			}
			w.restore(w.Cell)
			w.unfence()
			w.Tick(100 * time.Millisecond)
			w.Want("old", "dispensed")
			w.WantSent("billing")
			w.wantCounted("ann", 0, 1)
		})
	}
}
