// Copy to: internal/ops/operator

package operator_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The machines are resumed with their memory, ten hours behind, and take an order that had been waiting at its sender.
// They are then rebooted, which puts their clocks right. In the control, the cell hears right clocks before that.
func TestADoseCountsForAWholeDayThoughItsResumedCellIsRebootedWhileBehind(t *testing.T) {
	const lost = 10 * time.Hour
	play := func(t *testing.T, beforeTheReboot func(*ward)) {
		w := newWard(t)
		snapshot, order := w.Backup(), w.Order("o", "bob", "saline")
		w.Tick(lost)
		w.resume(snapshot)
		w.Stamps = false
		w.TickWith(time.Second, et.Clocks{-lost, -lost, -lost, -lost, -lost})
		w.Dispense(order)
		left := w.Now
		beforeTheReboot(w)
		w.Outage(time.Minute, make(et.Clocks, 5))
		w.confirm(w.Now)
		for w.Now.Sub(left) < 24*time.Hour {
			if len(w.Doses("bob", w.LastPosition()).Doses) == 0 {
				t.Fatalf("the dose no longer counts after %v", w.Now.Sub(left))
			}
			w.Tick(time.Hour)
		}
	}
	t.Run("control", func(t *testing.T) { play(t, func(w *ward) { w.TickWith(time.Second, make(et.Clocks, 5)) }) })
	t.Run("rebooted first", func(t *testing.T) { play(t, func(*ward) {}) })
}
