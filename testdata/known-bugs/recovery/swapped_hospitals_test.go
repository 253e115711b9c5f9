// Copy to: internal/ops/mover

package mover_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/pharmacy"
)

// Cell c remembers both moves. Neither of the others can be copied from until its own replay has taken its correction back.
func TestOneOfTwoCellsThatSwappedHospitalsInTheLostTimeCanBeginItsReplay(t *testing.T) {
	d := deploy(t)
	moverOf := func(hospital string) mover.Mover {
		return mover.Mover{App: pharmacy.Definition, Cells: d, Tenant: hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Untold: func(string, error) {}}
	}
	move := func(hospital, to string) {
		if err := moverOf(hospital).Move(t.Context(), to); err != nil {
			t.Fatal(err)
		}
	}
	d.dispense("a", "kept")
	move("h2", "b")
	order := d.byName["b"].Order("other", "bob", "saline")
	order.Hospital = "h2"
	d.byName["b"].Offer(order)
	for _, cell := range d.byName {
		cell.Tick(time.Minute)
	}
	snapshots := []*et.Cell{d.byName["a"].Backup(), d.byName["b"].Backup()}
	move("h1", "b")
	move("h2", "a")
	d.byName["c"].Tick(10 * time.Hour)
	now := d.byName["c"].Now
	for _, resumed := range snapshots {
		resumed.Now, resumed.MonotonicError = now, resumed.Now.Sub(now)
		d.restore(resumed)
		resumed.TickWith(time.Second, make(et.Clocks, 5))
		confirm := &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{TimeMs: resumed.Now.UnixMilli()}}
		resumed.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 77, Kind: confirm}}})
	}
	begin := func(cell, awaited string) error {
		fence, err := mover.RecallHomes(t.Context(), d, cell)
		if err != nil {
			t.Fatal(err)
		}
		d.begin(cell, fence)
		return moverOf(awaited).CopyAgain(t.Context(), cell)
	}
	_ = begin("b", "h1") // Cell a has yet to learn of the moves.
	if errA, errB := begin("a", "h2"), begin("b", "h1"); errA != nil && errB != nil {
		t.Errorf("both are refused:\n%v\n%v", errA, errB)
	}
}
