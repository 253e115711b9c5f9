package mover_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// wantSeatsKept holds each dose's record against the id of its release, and their serial order against the cabinet's.
func (d *busyDeployment) wantSeatsKept() {
	d.t.Helper()
	var records []*pharmacytest.Record
	for _, id := range d.released {
		record := d.owner().Lookup(id)
		if !strings.Contains(d.logs["cabinet"], fmt.Sprintf(`"%s:%d:%s:%s:`, record.Cell, record.Position, record.Hospital, id)) {
			d.t.Errorf("%s was not released at position %d of cell %s", id, record.Position, record.Cell)
		}
		records = append(records, record)
	}
	d.wantSerial(records...)
}

func (d *busyDeployment) wantSerial(records ...*pharmacytest.Record) {
	d.t.Helper()
	for i := 1; i < len(records); i++ {
		a, b := records[i-1], records[i]
		if cmp.Or(cmp.Compare(a.Moves, b.Moves), cmp.Compare(a.Position, b.Position)) >= 0 || a.Moves == b.Moves && a.Cell != b.Cell {
			d.t.Errorf("%s is at %s:%d after %d moves, and then %s at %s:%d after %d", a.OrderID, a.Cell, a.Position, a.Moves, b.OrderID, b.Cell, b.Position, b.Moves)
		}
	}
}

func TestRecordsKeepTheirCellsAndPositionsThoughBothEndsOfTheirMovesAreRestored(t *testing.T) {
	for _, route := range []string{"ab", "aba", "abab", "abca", "bcb"} {
		t.Run(route, func(t *testing.T) {
			d := deployBusy(t)
			for i, cell := range strings.Split(route, "") {
				d.move(cell)
				d.serve(fmt.Sprint("first", i))
				d.serve(fmt.Sprint("second", i))
			}
			for restores := range 2 {
				d.restoreAndReplay(d.Names()...)
				d.serve(fmt.Sprint("since", restores))
				d.wantSeatsKept()
			}
			d.move("b")
			d.serve("moved")
			d.wantNoDispute()
			d.finish()
			d.wantSeatsKept()
		})
	}
}

// No log has the position of an order that was rejected, so it gets one that its override skipped.
func TestAnOverriddenOrderOfAForgottenStayComesBeforeItsOverrideAndSharesNoPosition(t *testing.T) {
	d := deployBusy(t)
	d.serve("before")
	d.move("b")
	d.serve("away")
	b, tooMuch := d.owner(), d.owner().Order("first", "ann", "saline")
	tooMuch.Quantity = 1000
	b.Offer(tooMuch)
	d.work(100)
	b.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: "first", Why: "sepsis"}}})
	for range 5 {
		d.work(100)
	}
	d.move("a")
	ids := []string{"before", "away", "first", "first~o"}
	for i := range 5 {
		ids = append(ids, fmt.Sprint("back", i))
		d.owner().Offer(d.owner().Order(ids[len(ids)-1], "bob", "saline"))
		for range 5 {
			d.work(100)
		}
	}
	d.restoreAndReplay(d.Names()...)
	var records []*pharmacytest.Record
	seats := map[string]bool{}
	for _, id := range ids {
		record := d.owner().Lookup(id)
		records, seats[fmt.Sprint(record.Cell, record.Position)] = append(records, record), true
	}
	if d.wantSerial(records...); len(seats) != len(ids) {
		t.Errorf("%d orders have the seats %v", len(ids), seats)
	}
}

func TestAnOverrideInAForgottenStayChangesNoDosesSeat(t *testing.T) {
	for overriddenIn := range 4 {
		d := deployBusy(t)
		for stay, cell := range []string{"a", "b", "a", "b"} {
			d.move(cell)
			d.serve(fmt.Sprint("before", stay))
			if stay == overriddenIn {
				d.owner().Offer(d.owner().Order("small", "another", "saline"))
				for range 5 {
					d.work(100)
				}
				tooMuch := d.owner().Order("first", "another", "saline")
				tooMuch.Quantity = 1000
				d.owner().Offer(tooMuch)
				d.work(100)
				d.owner().Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: "first", Why: "sepsis"}}})
				for range 5 {
					d.work(100)
				}
			}
			d.serve(fmt.Sprint("after", stay))
		}
		d.restoreAndReplay(d.Names()...)
		d.wantSeatsKept()
		d.wantSerial(d.owner().Lookup("first"), d.owner().Lookup("first~o"))
	}
}
