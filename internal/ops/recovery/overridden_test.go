package recovery_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
)

func (w *ward) override(id, listing string) engine.Receipt {
	receipt := w.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: id, Why: "sepsis"}}})
	w.answer("formulary", listing)
	w.finish()
	return receipt
}

func TestAnOrderWhoseOverrideWasDispensedComesBackAsRejected(t *testing.T) {
	id := strings.Repeat("o", 64)
	for backupAt := range 4 {
		inBothOrderings(t, func(w *ward) {
			w.Offer(w.Order("aspirin", "ann", "aspirin"))
			w.answer("formulary", et.Free)
			w.finish()
			order, backups := w.Order(id, "ann", "warfarin"), []*et.Cell{w.Backup()}
			order.Quantity = 5
			w.Offer(order)
			backups = append(backups, w.Backup())
			w.answer("formulary", et.Clashing)
			backups = append(backups, w.Backup())
			w.dispense("between", "bob", et.Free)
			w.override(id, et.Clashing)
			backups = append(backups, w.Backup())
			w.dispense("also-between", "bob", et.Free)
			w.override(id+"~o", et.Clashing)
			lost, kept := w.Cell, map[string]bool{id: backupAt >= 2, id + "~o": backupAt >= 3}
			w.restore(backups[backupAt])
			w.unfence()

			for _, id := range []string{id, "between", id + "~o", "also-between", id + "~o~o"} {
				was, now := lost.Lookup(id), w.Lookup(id)
				if !kept[id] && was.Reason != "" {
					was.Reason = "unknown"
				}
				if now.State != was.State || now.Reason != was.Reason || now.Position != was.Position ||
					now.Overrides != was.Overrides || !reflect.DeepEqual(now.Replies, was.Replies) {
					t.Errorf("from backup %d: it was %+v, and is %+v", backupAt, was, now)
				}
			}
			if w.Offer(order).Record == nil || w.override(id, et.Free).Record == nil || w.override(id+"~o", et.Free).Record == nil {
				t.Errorf("from backup %d: a resend did not get its record", backupAt)
			}
			if got := w.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: id}}}); got.Refusal != engine.TooLate {
				t.Errorf("from backup %d: its cancellation got %+v", backupAt, got)
			}
			for system := range w.Systems() {
				w.reconcile(system)
			}
			w.wantCounted("ann", 2, 0)
		})
	}
}

func TestAnOverriddenOrderIsRejectedThoughTheRulesCanNoLongerSayWhy(t *testing.T) {
	w := newWard(t)
	backup, order := w.Backup(), w.Order("o1", "ann", "warfarin")
	order.Quantity = 5
	w.Offer(order)
	w.answer("formulary", et.Free)
	w.Tick(time.Second)
	w.override("o1", et.Free)
	w.restore(backup)
	w.unfence(func(r *recovery.Replay) { r.Logs["formulary"] = file(w.logs["formulary"][1:]...) })
	w.Want("o1", "rejected unknown")
	w.Offer(order)
	w.WantSent("formulary")
	w.WantSent("cabinet")
	w.wantCounted("ann", 1, 0)
}

func TestAnOverriddenOrderThatTheCellStillHasTakesNoFreePosition(t *testing.T) {
	inBothOrderings(t, func(w *ward) {
		exceed := func(id string) {
			order := w.Order(id, id, "warfarin")
			order.Quantity = 5
			w.Offer(order)
		}
		exceed("kept")
		w.answer("formulary", et.Free)
		exceed("running")
		backup := w.Backup()
		exceed("lost")
		w.answer("formulary", et.Free)
		for _, id := range []string{"kept", "running", "lost"} {
			w.override(id, et.Free)
		}
		was := w.Lookup("lost~o").Position
		w.restore(backup)
		if w.unfence(); w.Lookup("lost~o").Position != was {
			t.Errorf("position %d has become %d", was, w.Lookup("lost~o").Position)
		}
	})
}
