package recovery_test

import (
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// prescribe sends, or confirms, a course of ann's saline that began then.
func (w *ward) prescribe(start time.Time, maxDoses pharmacy.Limit) {
	w.t.Helper()
	w.Tick(time.Second)
	terms := &pharmacy.Terms{
		Patient: "ann", Drug: "saline", Quantity: 8, MaxDoses: maxDoses,
		Start: start.Format(time.RFC3339), End: start.AddDate(0, 6, 0).Format(time.RFC3339), AsOf: w.Now.Format(time.RFC3339Nano),
	}
	revise, err := pharmacytest.Revise(pharmacy.Change{Hospital: et.Hospital, ID: "rx", Terms: terms})
	if err != nil {
		w.t.Fatal(err)
	}
	w.Commit(&wire.Command{Kind: &wire.Command_Revise{Revise: revise}})
}

func (w *ward) giveDose(id, listing, want string) {
	w.t.Helper()
	order := w.Order(id, "ann", "saline")
	order.Prescription = "rx"
	w.Offer(order)
	w.answer("formulary", listing)
	w.finish()
	w.Want(id, want)
}

func (w *ward) move(m pharmacy.Movement, listing string) {
	w.t.Helper()
	m.Hospital, m.Patient, m.Cabinet, m.Drug, m.Quantity, m.By = et.Hospital, "ann", "c1", "saline", 1, "zoe"
	admit, err := pharmacytest.Report(m)
	if err != nil {
		w.t.Fatal(err)
	}
	w.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
	w.answer("formulary", listing)
	w.finish()
	w.Want(m.ID+"~m", "recorded")
}

func TestACoursesDoseFromBeforeTheRetentionCountsOnceWhicheverBackupIsRestored(t *testing.T) {
	for backupAt := range 3 {
		w := newWard(t)
		start, backups := w.Now, []*et.Cell{w.Backup()}
		w.prescribe(start, 2)
		backups = append(backups, w.Backup())
		w.giveDose("old", et.Priced, "dispensed")
		backups = append(backups, w.Backup())
		w.Tick(et.Retention + time.Hour)
		w.dispense("recent", "bob", et.Priced)
		w.restore(backups[backupAt])
		w.unfence()
		w.prescribe(start, 2)
		w.giveDose("second", et.Priced, "dispensed")
		w.giveDose("third", et.Priced, "rejected course_complete")
		if bills := len(w.logs["billing"]); bills != 3 {
			t.Errorf("from backup %d: three doses have %d bills", backupAt, bills)
		}
	}
}

func TestACoursesOldDoseIsNeitherBilledAgainNorForgottenIfItsBillWasRotatedAway(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.prescribe(w.Now, 1)
	w.giveDose("old", et.Priced, "dispensed")
	w.Tick(et.Retention + time.Hour)
	w.dispense("recent", "bob", et.Priced)
	w.restore(backup)
	rotated := giving("billing", w.logs["billing"][1])
	w.wantSign("outlasting", rotated)
	w.unfence(rotated, despite("outlasting"))
	w.WantSent("billing")
}

func TestALineThatMistakesAReturnIsAnIncident(t *testing.T) {
	for _, c := range []struct{ system, was, is string }{
		{"billing", `"amount_cents":-7`, `"amount_cents":7`},
		{"billing", `"returned"`, `"taken"`},
		{"register", `"returned"`, `"taken"`},
	} {
		w := newWard(t)
		w.dispense("o1", "ann", pricedAndControlled)
		w.move(pharmacy.Movement{ID: "back", Kind: pharmacy.Returned, OrderID: "o1", At: w.Now.Format(time.RFC3339)}, pricedAndControlled)
		w.reconcile(c.system)
		w.wantCounted("ann", 0, 0)
		w.logs[c.system][1] = strings.Replace(w.logs[c.system][1], c.was, c.is, 1)
		w.reconcile(c.system)
		if incidents := w.Incidents(); len(incidents) != 1 || incidents[0].Kind != "different_request" {
			t.Errorf("%s has %s, and the incidents are %v", c.system, c.is, incidents)
		}
	}
}

func TestARebuiltOverrideAcceptsNoInteractionForItsCourse(t *testing.T) {
	const clashing = `{"listed":true,"max_daily":1,"interacts":["aspirin"],"controlled":false,"price_cents":0}`
	takeAspirin := func(w *ward, id string) {
		w.Offer(w.Order(id, "ann", "aspirin"))
		w.answer("formulary", et.Free)
		w.finish()
	}
	w := newWard(t)
	start := w.Now
	w.prescribe(start, 0)
	backup := w.Backup()
	takeAspirin(w, "returned")
	admit, err := pharmacytest.Report(pharmacy.Movement{
		Hospital: et.Hospital, ID: "back", Kind: pharmacy.Returned, OrderID: "returned", Patient: "ann", Cabinet: "c1", Drug: "aspirin", Quantity: 1, By: "zoe", At: w.Now.Format(time.RFC3339),
	})
	if err != nil {
		t.Fatal(err)
	}
	w.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
	w.answer("formulary", et.Free)
	w.giveDose("first", clashing, "dispensed")
	w.giveDose("excess", clashing, "rejected dose_limit")
	w.override("excess", clashing)
	w.restore(backup)
	w.unfence()
	w.Want("excess", "rejected unknown")
	w.Tick(25 * time.Hour)
	w.prescribe(start, 0)
	takeAspirin(w, "later")
	w.giveDose("next", clashing, "rejected interaction")
}

func TestALostRemovalsReturnIsCreditedAtThePriceThatBillingsLogShows(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "bob", et.Priced)
	backup, removal := w.Backup(), pharmacy.Movement{ID: "out", Kind: pharmacy.Taken, At: w.Now.Format(time.RFC3339)}
	w.move(removal, pricedAndControlled)
	w.restore(backup)
	w.unfence()
	w.move(removal, pricedAndControlled)
	w.Tick(time.Hour)
	w.move(pharmacy.Movement{ID: "back", Kind: pharmacy.Returned, OrderID: "out~m", At: w.Now.Format(time.RFC3339)}, strings.Replace(pricedAndControlled, ":7", ":9", 1))
	if bills := w.logs["billing"]; len(bills) != 3 || !strings.Contains(bills[2], `"amount_cents":-7`) {
		t.Errorf("the bills are %q", bills)
	}
}

func TestAMovementThatOnlyAskedTheFormularyDoesNotAskAgain(t *testing.T) {
	for _, isParked := range []bool{false, true} {
		w := newWard(t, deferBilling)
		w.dispense("kept", "bob", et.Free)
		if isParked {
			w.Close("formulary")
		}
		admit, err := pharmacytest.Report(pharmacy.Movement{
			Hospital: et.Hospital, ID: "out", Kind: pharmacy.Taken, Patient: "ann", Cabinet: "c1", Drug: "saline", Quantity: 1, By: "zoe", At: w.Now.Format(time.RFC3339),
		})
		if err != nil {
			t.Fatal(err)
		}
		w.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
		for i := 0; isParked && i < 10; i++ {
			w.Tick(100 * time.Millisecond)
		}
		backup := w.Backup()
		if isParked {
			w.Open("formulary", et.Ordered|et.Settle)
			w.Tick(100 * time.Millisecond)
		}
		w.answer("formulary", et.Free)
		w.Want("out~m", "recorded")
		w.restore(backup)
		w.unfence()
		w.Tick(100 * time.Millisecond)
		w.WantSent("formulary")
		w.Want("out~m", "recorded")
	}
}

func TestALostDoseCountsTowardItsCourseThoughTheCabinetIsNeverToldAPrescription(t *testing.T) {
	for _, isTold := range []bool{false, true} {
		w := newWard(t)
		w.dispense("earlier", "bob", et.Free)
		backup := w.Backup()
		w.dispense("before-its-start", "ann", et.Free)
		w.Tick(time.Minute)
		start := w.Now
		w.prescribe(start, 2)
		w.dispense("lost", "ann", et.Free) // Its line is the same whether or not it named the prescription.
		w.restore(backup)
		w.unfence(func(r *recovery.Replay) {
			if !isTold {
				r.Unsent = map[string][]string{"cabinet": {"prescription", "by"}}
			}
		})
		w.Tick(48 * time.Hour)
		w.prescribe(start, 2)
		w.giveDose("second", et.Free, "dispensed")
		w.giveDose("third", et.Free, map[bool]string{false: "rejected course_complete", true: "dispensed"}[isTold])
	}
}

func TestACoursesOldDoseCountsThoughItsLookupWasRepeated(t *testing.T) {
	w := newWard(t)
	start, backup := w.Now, w.Backup()
	w.prescribe(start, 1)
	w.giveDose("old", et.Priced, "dispensed")
	w.logs["formulary"] = append(w.logs["formulary"], strings.NewReplacer("formulary:1", "formulary:2", "formulary0", "again").Replace(w.logs["formulary"][0]))
	w.Tick(et.Retention + time.Hour)
	w.restore(backup)
	w.unfence()
	w.prescribe(start, 1)
	w.giveDose("next", et.Priced, "rejected course_complete")
}

func TestACoursesOldDoseWhoseIDWasUsedAgainIsNotPassedOverInSilence(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.prescribe(w.Now, 1)
	w.giveDose("reused", et.Priced, "dispensed")
	w.Tick(et.Retention + time.Hour)
	w.Tick(time.Hour)
	w.dispense("reused", "bob", et.Priced)
	w.restore(backup)
	w.wantSign("a:1:h1:reused:cabinet:1", all())
	w.unfence(despite("a:1:h1:reused:cabinet:1"))
	w.wantCounted("bob", 1, 0)
}

func TestACoursesOldDoseInAnotherCellCountsIfItCameAfterTheBackup(t *testing.T) {
	w := newWard(t)
	start := w.Now
	w.prescribe(start, 1)
	backup := w.Backup()
	backup.RestoreAsBackup()
	w.Tick(time.Hour)
	w.giveDose("abroad", et.Priced, "dispensed")
	for _, lines := range w.logs {
		lines[0] = strings.Replace(lines[0], `"a:1:`, `"b:1:`, 1)
	}
	w.Tick(et.Retention + time.Hour)
	lost := w.Now.Sub(backup.Now)
	w.Cell = backup
	w.Tick(lost)
	w.unfence()
	w.prescribe(start, 1)
	w.giveDose("next", et.Priced, "rejected course_complete")
}

func TestAnExpiredCoursesDosesDoNotCountTowardAnotherThatHasItsID(t *testing.T) {
	for _, was := range [][2]string{{`"ann"`, `"bob"`}, {`"saline"`, `"aspirin"`}} {
		w := newWard(t)
		backup := w.Backup()
		w.prescribe(w.Now, 1)
		w.giveDose("old", et.Free, "dispensed")
		w.logs["cabinet"][0] = strings.Replace(w.logs["cabinet"][0], was[0], was[1], 1)
		w.Tick(et.Retention + time.Hour)
		w.restore(backup)
		w.unfence()
		w.prescribe(w.Now, 1)
		w.giveDose("first", et.Free, "dispensed")
		w.giveDose("second", et.Free, "rejected course_complete")
	}
}
