package hl7

import (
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
	act := &wire.Act{Id: uint64(d.cell.NowMS()), Kind: &wire.Act_ChangeSettings{ChangeSettings: d.cell.Settings().WithAgreed(tables.Namings())}}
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
