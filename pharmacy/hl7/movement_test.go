package hl7

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// removal is of four items of d1 from c1, under the cabinet's number m1.
func removal(fieldsAndValues ...string) string {
	whole := with(append([]string{"MSH-9", "OMS^O05", "ORC-3", "m1", "ZPM-1", "V", "ZPM-3", "c1", "ZPM-6", "d1", "ZPM-10", "4", "ZPM-19", "20270104083000"}, fieldsAndValues...)...)
	return whole[:strings.Index(whole, "RXE")] + whole[strings.Index(whole, "ZPM"):]
}

func TestAMovementIsReadAsAnOrderIsOrRefusedByName(t *testing.T) {
	b := &noticeBoard{ward: newWard(t)}
	b.tables.Vocabularies[0].Drugs = []intake.Drug{{ID: "d1", Codes: []string{"L|d1"}, PerItem: map[string]string{"TAB": "1", "mg": "2"}}}
	b.tables.Sites = []settings.Site{{Facility: "h1", Fields: map[string][]string{"cabinet": {"PV1-3.2"}}}}
	door := b.door()
	door.service = b
	for _, fields := range [][]string{
		{}, {"RQD-5", "8", "RQD-6", "mg"}, {"ZPM-10", "", "RQD-5", "8", "RQD-6", "^mg"}, {"ZPM-10", "-8^mg&milligram&UCUM"}, {"ORC-5", "CM"}, {"ORC-1", "SC", "ORC-5", "CM"},
		{"ZPM-3", "", "PV1-3", "4W^c1"}, {"NTE-3", "a line\nbreak"},
	} {
		b.told = nil
		if ack := door.exchange(t, removal(append([]string{"ZPM-6", "d1^^L"}, fields...)...)); ack != "AA" || !strings.Contains(b.told[0], `"cabinet":"c1","drug":"d1","quantity":4,`) {
			t.Errorf("%q got %s, and the cell was told %s", fields, ack, b.told)
		}
	}
	b.told = nil
	for _, fields := range [][]string{
		{"RQD-5", "4", "RQD-6", "mg"}, {"RQD-6", "mg"}, {"RQD-6", "EA^box of 10 tablets", "RQD-5", "4"}, {"ZPM-10", "4^mL"},
		{"ZPM-19", "20270104"}, {"ZPM-19", "2027010408"}, {"ORC-1", "CA"}, {"ORC-1", "XO"}, {"ORC-5", "CA"},
	} {
		door.wantRefusal(t, removal(append([]string{"ZPM-6", "d1^^L"}, fields...)...), fields[0])
	}
	if b.told != nil {
		t.Errorf("the cell was told %s", b.told)
	}
}

func TestAMovementIsMadeOnceThroughAChangeOfKey(t *testing.T) {
	w := newWard(t, namedBy(profile()))
	w.want(removal(), "AA", "active")
	w.cell.Tick(time.Second)
	w.tables.Sites = []settings.Site{{Facility: "h1", Fields: map[string][]string{"order_id": {"ORC-3"}}}}
	w.cellDesk.apply(t, w.tables)
	if w.want(removal(), "AA", "active"); w.cell.LastAdmission() != 1 {
		t.Errorf("the cell has %d movements", w.cell.LastAdmission())
	}
	if w.want(removal("ORC-2", "m2", "ZPM-10", "1"), "AA", "active"); w.cell.Record("h1", once.FactID("m2")) == nil {
		t.Error("a new movement, whose order has the first one's number, was dropped")
	}
}
