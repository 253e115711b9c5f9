package recovery_test

import (
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/pharmacy"
)

const pricedAndControlled = `{"listed":true,"max_daily":40,"interacts":[],"controlled":true,"price_cents":7}`

func TestALineThatSaysOtherThanItsRecordIsAnIncident(t *testing.T) {
	for _, c := range []struct {
		system, was, is, kind string
		annsDoses             int
	}{
		{"cabinet", `"quantity":1`, `"quantity":10`, "different_request", 2},
		{"cabinet", `"ann"`, `"bob"`, "different_request", 1},
		{"cabinet", `"saline"`, `"morphine"`, "different_request", 2},
		{"cabinet", `"released":true`, `"released":false`, "different_reply", 1},
		{"billing", `"amount_cents":7`, `"amount_cents":70`, "different_request", 1},
		{"register", `"quantity":1`, `"quantity":2`, "different_request", 1},
		{"register", `"entry":1`, `"entry":2`, "different_reply", 1},
		{"formulary", `"max_daily":40`, `"max_daily":4`, "different_reply", 1},
		// A converter may write a log in its own way.
		{"cabinet", `"quantity":1`, `"quantity": "1", "by": "nurse"`, "", 1},
		{"cabinet", `"quantity":1`, `"quantity":1.0`, "", 1},
		{"cabinet", `"ann"`, `null`, "", 1},
		{"cabinet", `"request"`, `"asked"`, "", 1},
		{"cabinet", `"ref":"`, `"ref":"vendor-`, "", 1},
	} {
		t.Run(c.system+" "+c.is, func(t *testing.T) {
			w := newWard(t)
			w.dispense("o1", "ann", pricedAndControlled)
			w.logs[c.system][0] = strings.Replace(w.logs[c.system][0], c.was, c.is, 1)
			w.reconcile(c.system)
			w.reconcile(c.system)
			if c.kind == "" {
				if w.submitted > 0 {
					t.Error("the line was shown to the cell")
				}
				return
			}
			w.wantCounted("ann", c.annsDoses, 1)
			if got := w.Incidents()[0].Kind; got != c.kind {
				t.Errorf("the incident is %s", got)
			}
			if c.is == `"bob"` {
				w.wantCounted("bob", 1, 1)
			}
		})
	}
}

func TestADoseCountsOnceHoweverItsCabinetSpellsItsNurse(t *testing.T) {
	w := newWard(t)
	order := w.Order("o1", "ann", "saline")
	order.By = "Zoë"
	w.Offer(order)
	w.answer("formulary", et.Free)
	w.finish()
	whole := w.logs["cabinet"][0]
	for _, by := range []string{"ZOË", "Zo\ufffd\ufffd", "4711"} {
		if w.logs["cabinet"][0] = strings.Replace(whole, "Zoë", by, 1); w.logs["cabinet"][0] == whole {
			t.Fatalf("the log has no nurse: %s", whole)
		}
		w.reconcile("cabinet")
		w.wantCounted("ann", 1, 0)
	}
}

func TestAReleaseThatNoCellAskedForFailsAReconciliation(t *testing.T) {
	const dose = `"request":{"patient":"bob","cabinet":"c1","drug":"morphine","quantity":1}`
	for _, c := range []struct {
		system, line string
		warns, fails bool
	}{
		{"cabinet", `{"call":"TX-1",` + dose + `,"reply":{"ref":"r","released":true,"remaining":3}}`, false, true},
		{"cabinet", `{"call":"TX-1",` + dose + `,"reply":{"ref":"r","released":false,"remaining":0}}`, false, false},
		{"cabinet", `{"call":"TX-1","void":true}`, false, false},
		{"cabinet", `{"call":"TX-1","reply":{"ref":"r"}}`, true, false},
		{"billing", `{"call":"TX-1","request":{"amount_cents":5},"reply":{"ref":"r"}}`, true, false},
		{"formulary", `{"call":"TX-1","request":{"drug":"d"},"reply":{"ref":"r"}}`, false, false},
	} {
		w := newWard(t)
		w.dispense("o1", "ann", et.Priced)
		var found actionlog.Coverage
		log := strings.NewReader(w.logs[c.system][0] + c.line + "\n")
		r := operator.Reconciliation{App: pharmacy.Definition, System: c.system, Log: log, Cells: []string{"a"}}
		r.Covered = func(coverage actionlog.Coverage) { found = coverage }
		if _, err := r.Run(t.Context(), reconciling{ward: w}); err != nil {
			t.Fatal(err)
		}
		if warns := strings.Contains(found.Foreign.Warning(), "TX-1"); warns != c.warns || (found.Err() != nil) != c.fails {
			t.Errorf("%s gave %q and %v", c.line, found.Foreign.Warning(), found.Err())
		}
	}
}
