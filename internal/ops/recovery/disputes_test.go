package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

var withoutTheCabinetsLines = all(giving("cabinet"), despite("cabinet:empty"))

func TestReconcileFindsAReleaseThatAReplayWasNotShown(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("in-flight", "ann", "saline"))
	backup := w.Backup()
	w.answer("formulary", et.Free)
	w.finish()
	forgotten := w.dispense("forgotten", "ann", et.Free)
	w.restore(backup)
	w.unfence(withoutTheCabinetsLines)
	w.Want("in-flight", "failed fenced")
	for range 2 {
		w.reconcile("cabinet")
		w.reconcile("formulary")
		w.wantCounted("ann", 2, 2)
	}
	if w.Offer(forgotten).Refusal != engine.Taken {
		t.Error("an order whose dose is known to have left was admitted again")
	}

	// A later replay has the whole log, and the dose still counts once.
	w.restore(w.Cell)
	w.unfence()
	w.Want("forgotten", "dispensed")
	w.wantCounted("ann", 2, 2)
}

func TestALineWhoseRecordHasExpiredIsNoIncident(t *testing.T) {
	for name, c := range map[string]struct {
		lead  time.Duration
		after func(*ward)
	}{
		"by the same clock":       {},
		"by a clock that is fast": {lead: 30 * time.Minute},
		"by one a year ahead":     {lead: 365 * 24 * time.Hour},
		"with no time":            {lead: -50 * 365 * 24 * time.Hour},
		"though its id is in use": {after: func(w *ward) { w.lead = 0; w.dispense("o", "bob", et.Free) }},
		"under a longer retention": {after: func(w *ward) {
			settings := proto.CloneOf(w.Settings())
			settings.RetentionMs *= 2
			w.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.lead = c.lead
			w.dispense("o", "ann", et.Free)
			if w.Tick(et.Retention + time.Minute); c.after != nil {
				c.after(w)
			}
			w.reconcile("cabinet")
			w.wantCounted("ann", 0, 0)
		})
	}
}

// parkMany leaves more doses unbilled than one page lists.
func parkMany(w *ward) (count int) {
	w.takeBillingAway()
	for ; count < 1100; count++ {
		w.dispense(fmt.Sprint("o", count), fmt.Sprint("p", count), et.Priced)
	}
	return count
}

func TestReconcileSeesEveryParkedOrderThoughSomeAreResumedAndEndBetweenItsPages(t *testing.T) {
	w := newWard(t, deferBilling)
	last := parkMany(w) - 1
	w.logs["cabinet"] = append(w.logs["cabinet"], strings.Replace(w.logs["cabinet"][last], `"ref":"cabinet`, `"ref":"again`, 1))
	w.reconcile("cabinet")
	w.wantCounted(fmt.Sprint("p", last), 2, 1)

	for name, between := range map[string]func(){
		"some are resumed": func() { w.Open("billing", et.Ordered|et.Settle) },
		"some end too":     func() { w.Open("billing", et.Ordered|et.Settle); w.answer("billing", billed) },
	} {
		parked, pages := w.Backup(), 0
		w.submitted, w.beforePage = 0, func() {
			if pages++; pages == 2 {
				between()
			}
		}
		if w.reconcile("cabinet"); w.submitted != 1 || w.Parked() == parked.Parked() {
			t.Errorf("%s: the cell had to be shown %d calls, with %d parked", name, w.submitted, w.Parked())
		}
		w.Cell = parked
	}
}

// Cell b had the hospital, released a dose that cell a never heard of, and has left the configuration.
func TestReconcileFindsAReleaseOfACellThatHasBeenRemoved(t *testing.T) {
	w := newWard(t)
	w.dispense("known", "ann", et.Free)
	w.logs["cabinet"] = append(w.logs["cabinet"], strings.NewReplacer(`"a:`, `"b:`, "known", "forgotten").Replace(w.logs["cabinet"][0]))
	w.reconcile("cabinet")
	w.wantCounted("ann", 2, 1)
}
