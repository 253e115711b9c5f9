package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
)

// testify has a system's shim say that it saw every call of its log performed, and the cell reach that position.
func (w *ward) testify(system string, notingFrom, position uint64) {
	said := &wire.Testimony{Witness: "shim-" + system, System: system, NotingFrom: notingFrom, Point: &wire.Point{Cell: "a", Stretch: 99, Index: 150, Position: position}}
	for _, line := range w.logs[system] {
		said.Sightings = append(said.Sightings, &wire.Sighting{Call: xxhash.Sum64String(gjson.Get(line, "call").Str), AtMs: gjson.Get(line, "at_us").Int()/1000 - w.lead.Milliseconds()})
	}
	w.Commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: said}})
}

func all(edits ...func(*recovery.Replay)) func(*recovery.Replay) {
	return func(r *recovery.Replay) {
		for _, edit := range edits {
			edit(r)
		}
	}
}

// reject has that many orders rejected for their doses.
func (w *ward) reject(count int, listing string) {
	for i := range count {
		order := w.Order(fmt.Sprint("rejected", i), "ann", "saline")
		order.Quantity = 1000
		w.Offer(order)
		w.answer("formulary", listing)
		w.Want(fmt.Sprint("rejected", i), "rejected dose_limit")
	}
}

func TestLogsThatLackACallWhichAShimSawAreRefused(t *testing.T) {
	w := newWard(t)
	w.dispense("expired", "ann", et.Priced)
	w.Tick(et.Retention + 24*time.Hour)
	w.dispense("kept", "ann", et.Priced)
	backup := w.Backup()
	w.dispense("lost", "bob", et.Priced)
	w.restore(backup)
	w.testify("billing", 1, 3)
	lines := func(from, to int) func(*recovery.Replay) {
		return func(r *recovery.Replay) {
			for system, log := range w.logs {
				r.Logs[system] = file(log[from:to]...)
			}
		}
	}
	w.wantSign("billing:witnessed", lines(0, 2))
	w.unfence(lines(1, 3))
	w.Want("lost", "dispensed")
}

func TestALogThatIsRightlyEmptyPasses(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.dispense("unlisted", "ann", et.Unlisted)
	w.restore(backup)
	w.unfence()

	w = newWard(t)
	backup = w.Backup()
	w.Offer(w.Order("unbilled", "ann", "saline"))
	w.answer("formulary", et.Priced)
	w.answer("cabinet", et.Released)
	w.restore(backup)
	frontedBy := func(shims ...string) func(*recovery.Replay) {
		return func(r *recovery.Replay) { r.Shims = map[string][]string{"billing": shims} }
	}
	w.testify("billing", 2, 2) // Its disk is newer than the order.
	w.wantSign("billing:empty", frontedBy("shim-billing"))
	w.testify("billing", 1, 1)
	w.wantSign("billing:empty", frontedBy("shim-billing", "lost-standby"))
	w.unfence(frontedBy("shim-billing"))
	w.WantSent("billing", "unbilled")
}
