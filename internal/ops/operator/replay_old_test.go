package operator_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/operator"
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
	w.unfence(func(r *operator.Replay) { r.WholeSince = start })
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
				w.wantSign("register: its log begins after", func(*operator.Replay) {})
				return
			}
			w.unfence()
			w.Want("old", "dispensed")
			w.WantSent("billing")
		})
	}
}
