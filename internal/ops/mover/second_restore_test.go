package mover_test

import (
	"fmt"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// passOver moves the hospital to b, and has a replay in a pass over its orders. It then comes back to a.
func (d *busyDeployment) passOver() {
	d.move("b")
	d.restoreAndReplay("a")
	d.backups["a"] = d.byName["a"].Backup()
	d.move("a")
}

// serveElsewhere returns a check that an order of another hospital of cell a still has its position.
func (d *busyDeployment) serveElsewhere() (wantKept func()) {
	a := d.byName["a"]
	order := a.Order("other", "bob", "aspirin")
	order.Hospital = "h2"
	a.Offer(order)
	for range 5 {
		d.work(100)
	}
	d.released = d.released[:len(d.released)-1]
	position := func() uint64 {
		record := &wire.Task{}
		if err := record.UnmarshalVT(d.byName["a"].Record("h2", "other")); err != nil || record.Position == 0 {
			d.t.Fatalf("the other hospital's order is %v (%v)", record, err)
		}
		if record.RanAt != nil {
			return record.RanAt.Position
		}
		return record.Position
	}
	seen := position()
	return func() {
		if d.t.Helper(); position() != seen {
			d.t.Errorf("the other hospital's order went from position %d to %d", seen, position())
		}
	}
}

func TestOrdersKeepTheirPositionsThoughTheirCellIsRestoredTwice(t *testing.T) {
	for _, inFlight := range []bool{false, true} {
		t.Run(fmt.Sprint("one is in flight at the first backup: ", inFlight), func(t *testing.T) {
			d := deployBusy(t)
			if a := d.owner(); inFlight {
				a.Offer(a.Order("begun", "ann", "saline"))
				d.answer(a, "formulary")
				d.backups["a"] = a.Backup()
			}
			d.serve("lost")
			d.serve("next")
			d.passOver()
			wantKept := d.serveElsewhere()
			d.serve("back")
			d.restoreAndReplay("a", "b")
			d.serve("since")
			d.finish()
			d.wantSeatsKept()
			wantKept()
		})
	}
}

func TestAnOverriddenOrderThatAReplayPassedOverTakesNoOthersPosition(t *testing.T) {
	d := deployBusy(t)
	d.serve("before")
	a, tooMuch := d.owner(), d.owner().Order("first", "ann", "saline")
	tooMuch.Quantity = 1000
	a.Offer(tooMuch)
	d.work(100)
	a.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: "first", Why: "sepsis"}}})
	for range 5 {
		d.work(100)
	}
	d.passOver()
	wantKept := d.serveElsewhere()
	d.restoreAndReplay("a", "b")
	d.wantSeatsKept()
	d.wantSerial(d.owner().Lookup("first"), d.owner().Lookup("first~o"))
	wantKept()
}

func TestANewOrderSortsAfterEachAnswerFromBeforeARestore(t *testing.T) {
	for name, route := range map[string][]string{"each stay has a dose": {"b"}, "idle stays": {"b", "a", "b"}, "it seems never to have moved": {"b", "a"}} {
		t.Run(name, func(t *testing.T) {
			d := deployBusy(t)
			for restore := range 3 { // Each is from the same backups.
				for _, cell := range route {
					d.move(cell)
				}
				lost, since := fmt.Sprint("lost", restore), fmt.Sprint("since", restore)
				d.serve(lost)
				seen := d.owner().Lookup(lost)
				d.restoreAndReplay(d.Names()...)
				d.byName["a"] = d.byName["a"].Backup() // The count must be on its disks.
				d.serve(since)
				d.wantSerial(seen, d.owner().Lookup(since))
				d.wantNoDispute()
			}
		})
	}
}
