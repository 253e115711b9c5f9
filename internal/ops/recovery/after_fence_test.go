package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestAnOrderThatMayHaveBeenCancelledInTheLostTimeIsRefusedAndALaterOneIsServed(t *testing.T) {
	w := newWard(t)
	cancel := func(id string) pharmacy.Order {
		w.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: id, Why: "allergy"}}})
		return w.Order(id, "ann", "saline")
	}
	kept := cancel("kept")
	backup := w.Backup()
	lost := cancel("lost")
	w.Tick(2500 * time.Millisecond)
	w.restore(backup)
	w.unfence()
	if receipt := w.Offer(lost); receipt.Refusal != engine.TooOld || receipt.Why != engine.MayHaveEnded {
		t.Errorf("it got %+v", receipt)
	}
	w.Offer(kept)
	w.Want("kept", "failed cancelled")
	later := w.Order("later", "ann", "saline")
	if later.OrderedAt = w.Now.Format(time.RFC3339); !w.Offer(later).Created {
		t.Error("an order of this very second was refused")
	}
}

func TestAnArchiveThatHasReadALostHistoryGoesOnFromTheBackup(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	backup := w.Backup()
	for round := range 2 {
		for i := range 3 {
			w.dispense(fmt.Sprint("lost", round, "-", i), "ann", et.Unlisted)
		}
		read := w.SlotNumbers().Number(w.LastSlot())
		w.Tick(time.Minute)
		w.restore(backup.Backup())
		w.unfence()
		w.dispense(fmt.Sprint("new", round), "ann", et.Unlisted)
		numbers := w.SlotNumbers()
		if numbers.Slot(read) != 1 || numbers.Number(1) != 1 || numbers.Number(2) <= read || numbers.Slot(numbers.Number(2)) != 2 {
			t.Errorf("the archive had read to %d, and the leaps are %v", read, numbers)
		}
	}
}
