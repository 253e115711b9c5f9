package recovery_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func (w *ward) report(id string, at time.Time) {
	w.t.Helper()
	admit, err := pharmacytest.Report(pharmacy.Movement{
		Hospital: et.Hospital, ID: id, Kind: pharmacy.Taken, Patient: "ann", Cabinet: "c1", Drug: "saline", Quantity: 1, At: at.Format(time.RFC3339), By: "zoe",
	})
	if err != nil {
		w.t.Fatal(err)
	}
	w.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
	w.answer("formulary", et.Controlled)
	w.finish()
	w.Want(id+"~m", "recorded")
}

// The ward's operator gives a time of loss that leaves no horizon, so nothing but its id guards the movement.
func TestAMovementThatTheLogsShowMakesNoCallAgainWhateverItsDate(t *testing.T) {
	for _, restores := range []int{1, 2} {
		w := newWard(t)
		w.dispense("kept", "bob", et.Controlled)
		backup, ahead := w.Backup(), w.Now.Add(4*time.Minute)
		w.report("lost", ahead)
		for range restores {
			w.restore(backup)
			w.unfence()
			backup = w.Backup()
		}
		w.report("lost", ahead)
		w.report("new", ahead)
		if bills, entries := len(w.logs["billing"]), len(w.logs["register"]); bills != 3 || entries != 3 {
			t.Errorf("after %d restores, one order and two movements have %d bills and %d entries", restores, bills, entries)
		}
		w.wantCounted("ann", 2, 1)
	}
}
