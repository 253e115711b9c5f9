package hl7

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/settings"
)

func (d *cellDesk) Terms() *once.Terms {
	if d.lagging != nil {
		return d.lagging
	}
	return d.cell.Terms(nil)
}

func namedBy(tables *settings.Tables) func(*wire.Settings) {
	return func(s *wire.Settings) { s.Agreed = tables.Namings() }
}

func (d *cellDesk) apply(t *testing.T, tables *settings.Tables) {
	t.Helper()
	act := &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: d.cell.Settings().WithAgreed(tables.Namings())}}
	if receipt := d.cell.Commit(&wire.Command{Kind: &wire.Command_Act{Act: act}}); receipt.Refusal != engine.Accepted {
		t.Fatal(receipt.Why)
	}
}

var byPlacer, byFiller = &settings.Tables{}, siteOf(settings.Site{Fields: map[string][]string{"order_id": {"ORC-3"}}})

func TestAReplicasOwnFileRenamesNoOrder(t *testing.T) {
	d, first := newCellDesk(t, namedBy(byPlacer)), with("ORC-3", "f1")
	d.want(t, byPlacer, first, "AA")
	d.want(t, byFiller, first, "AA")
	d.want(t, byFiller, with("ORC-2", "o2", "ORC-3", "f2"), "AA")
	d.cell.Want("o2", "dispensed")

	otherHospital := siteOf(settings.Site{Hospital: "h2"})
	d.want(t, otherHospital, first, "AA")
	d.want(t, otherHospital, with("ORC-2", "o3"), "AR :cannot_tell")

	d.lagging = &once.Terms{} // It has just started.
	d.want(t, byFiller, first, "AR f1:unavailable")
	if d.released != 2 {
		t.Errorf("%d doses left", d.released)
	}
}

func TestAnOrderKeepsItsNameWhenTheCellChangesItsNaming(t *testing.T) {
	d, first, unfilled := newCellDesk(t, namedBy(byPlacer)), with("ORC-3", "f1"), with("ORC-2", "o2", "RXE-2", "d2")
	d.want(t, byPlacer, first, "AA")
	d.want(t, byPlacer, unfilled, "AA")
	before := d.Terms()
	d.apply(t, byFiller)

	d.want(t, byFiller, first, "AA")
	d.want(t, byFiller, unfilled, "AA")
	next := with("ORC-3", "f2")
	d.want(t, byPlacer, next, "AA")
	d.cell.Want("f2", "dispensed")
	for _, text := range []string{first, next} {
		d.want(t, byFiller, edit(text, "|NW|", "|DC|"), "AA")
	}
	if want := []string{"h1 o1 p1 cpoe ORC-1 is DC", "h1 f2 p1  ORC-1 is DC"}; !slices.Equal(d.cancelled, want) {
		t.Errorf("cancelled %q", d.cancelled)
	}

	d.lagging = before
	d.want(t, byPlacer, with("ORC-2", "o3", "ORC-3", "f3"), "AR o3:unavailable")
	if d.released != 3 {
		t.Errorf("%d doses left", d.released)
	}
}

func TestAnOrderKeepsItsNameThoughItsNewOneIsAnOlderOrders(t *testing.T) {
	d, second := newCellDesk(t, namedBy(byPlacer)), with("ORC-2", "1001", "ORC-3", "1002", "RXE-2", "d2")
	d.want(t, byPlacer, with("ORC-2", "1002", "ORC-3", "1003"), "AA")
	d.want(t, byPlacer, second, "AA")
	d.apply(t, byFiller)

	d.want(t, byFiller, second, "AA")
	d.want(t, byFiller, edit(second, "|NW|", "|DC|"), "AA")
	if want := []string{"h1 1001 p1  ORC-1 is DC"}; !slices.Equal(d.cancelled, want) || d.released != 2 {
		t.Errorf("cancelled %q, and %d doses left", d.cancelled, d.released)
	}
}
