package hl7

import (
	"testing"
	"time"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func validity(from, until string) pharmacy.Validity {
	nanoseconds := func(text string) int64 {
		if at, err := time.Parse(time.RFC3339, text); err == nil {
			return at.UnixNano()
		}
		return 0
	}
	return pharmacy.Validity{NotBeforeNS: nanoseconds(from), NotAfterNS: nanoseconds(until)}
}

// orderOf returns the one order that a message must place.
func (f *fixture) orderOf(t *testing.T, text string) pharmacy.Order {
	t.Helper()
	f.placed = nil
	if got := f.exchange(t, text); got != "AA" || len(f.placed) != 1 {
		t.Fatalf("got %q, and placed %v, for\n%s", f.open(t.Context(), f.keeper.Check, f.complete(text), false).answer(t.Context()), f.placed, edit(text, "\r", "\n"))
	}
	return f.placed[0]
}

func TestEveryStartAndEndIsCarriedToAdmission(t *testing.T) {
	tomorrow, ended := validity("2027-01-05T09:00:00Z", "2027-01-06T09:00:00Z"), validity("", "2027-01-03T09:00:00Z")
	f := newFixture(t)
	for _, c := range []struct {
		fields []string
		want   pharmacy.Validity
	}{
		{[]string{"TQ1-7", "202701050900"}, tomorrow},
		{[]string{"TQ1-7", "202701050400-0500"}, tomorrow},
		{[]string{"ORC-7", "^^^202701050900"}, tomorrow},
		{[]string{"RXE-1", "^^^202701050900"}, tomorrow},
		{[]string{"ORC-15", "202701050900", "TQ1-7", "202701041000"}, validity("2027-01-05T09:00:00Z", "2027-01-05T10:00:00Z")},
		{[]string{"TQ1-8", "20270103090000"}, ended},
		{[]string{"ORC-7", "^^^^20270103090000", "TQ1-8", "20270105"}, ended},
		{[]string{"RXE-1", "^^^^20270103090000"}, ended},
		{[]string{"TQ1-7", "20270104", "TQ1-8", "20270104"}, validity("2027-01-04T00:00:00Z", "2027-01-04T23:59:59.999999999Z")},
		{[]string{"TQ1-7", "202701040830", "TQ1-8", "202701040830"}, validity("2027-01-04T08:30:00Z", "2027-01-04T08:35:00Z")},
		{[]string{"TQ1-7", "20270104083010", "TQ1-8", "20270104083010"}, validity("2027-01-04T08:30:10Z", "2027-01-04T08:35:10Z")},
		{[]string{"TQ1-7", "20270104083010", "TQ1-8", "202701040830"}, validity("2027-01-04T08:30:10Z", "2027-01-04T08:35:10Z")},
		{[]string{"TQ1-7", "20270104083010", "TQ1-8", "20270104083040"}, validity("2027-01-04T08:30:10Z", "2027-01-04T08:30:40Z")},
		{[]string{"TQ1-7", "202701040827", "TQ1-8", "202701040829"}, validity("2027-01-04T08:27:00Z", "2027-01-04T08:29:59.999999999Z")},
	} {
		if got := f.orderOf(t, with(append(c.fields, "MSH-7", "20270104083100+0000")...)).Validity; got != c.want {
			t.Errorf("%v: got %v, want %v", c.fields, got, c.want)
		}
	}
	f.wantRefusal(t, with("RXE-2", "not_due", "TQ1-7", "202701050900+0000"), "TQ1-7: the dose is not due")
}

func TestAnOrderWithAStartCarriesItsSendersClock(t *testing.T) {
	f := newFixture(t)
	f.orderOf(t, with("MSH-7", "202701040400-0500", "TQ1-7", "202701040400-0500"))
	if got := time.Unix(0, f.sendersClockNS).UTC().Format(time.RFC3339); got != "2027-01-04T09:00:00Z" {
		t.Errorf("it has %s", got)
	}
}

func TestWhatTellsANextDoseFromAResendIsKeptWithTheOrder(t *testing.T) {
	f, seen := newFixture(t), map[pharmacy.Origin]bool{}
	for _, fields := range [][]string{
		{"ORC-2", "7"}, {"ORC-2", "7", "MSH-3", "theatre"}, {"ORC-2", "7^EPIC"}, {"ORC-2", "7^ORSYS"}, {"ORC-2", "7^^1.2.3^ISO"},
		{"ORC-2", "7", "ORC-3", "1"}, {"ORC-2", "7", "ORC-3", "2"}, {"ORC-2", "7", "ORC-4", "1"}, {"ORC-2", "7", "RXE-15", "1"},
	} {
		order := f.orderOf(t, with(fields...))
		if resent := f.orderOf(t, with(append(fields, "MSH-7", "202701040900", "MSH-10", "m2")...)); order.OrderID != "7" || seen[order.Origin] || resent != order {
			t.Errorf("%v: placed %v, and then %v", fields, order, resent)
		}
		seen[order.Origin] = true
	}
}

func TestASitesOrdinaryOrderPassesWithOnlyItsConfiguration(t *testing.T) {
	f := newConfiguredFixture(t, &settings.Tables{
		Sites: []settings.Site{{
			Facility: "ST MARY", Hospital: "h1", TimeZone: "America/New_York", RequireOrderedAt: true,
			OrderControls: []string{"NW", "RE"}, OrderStatuses: []string{"ORDERED"}, Fields: map[string][]string{"order_id": {"ORC-3"}},
		}},
		Vocabularies: []intake.Tables{{
			Hospitals: []string{"h1"}, PatientIDType: "MR", PatientIDAuthorities: []string{"STMARY"},
			Wards: map[string]string{"4 EAST": "c4e"}, Units: []string{"VIAL"}, Once: []string{"1X"}, HarmlessPhrases: []string{"verified by pharmacy"},
			Drugs: []intake.Drug{
				{ID: "d1", Codes: []string{"NDC|0047-0402-30", "RXNORM|308182"}, PerItem: map[string]string{"TAB": "1", "mg": "250", "BOX": "1/10"}},
				{ID: "d2", Codes: []string{"L|INS"}, PerItem: map[string]string{"VIAL": "1", "UNT": "1000"}},
			},
		}},
	})
	ordinary := func(fields ...string) string {
		return with(append([]string{
			"MSH-4", "ST MARY", "MSH-7", "20270104033100", "PID-3", "88^^^COUNTY^MR~p1^^^STMARY&1.2.3&ISO^MR~77^^^STMARY^AN", "PV1-3", "4 EAST^12^B",
			"ORC-1", "RE", "ORC-2", "1000^OE", "ORC-3", "9999^RX", "ORC-5", "ORDERED", "ORC-9", "202701040330",
			"RXE-2", "00047040230^Ampicillin 250 mg^NDC", "RXE-3", "500", "RXE-5", "mg", "RXE-11", "TAB", "RXE-42", "4 EAST",
			"TQ1-3", "1X", "TQ1-7", "202701040330", "NTE-3", "Verified by pharmacy.",
		}, fields...)...)
	}
	for _, c := range []struct {
		fields   []string
		drug     string
		quantity int64
	}{
		{nil, "d1", 2},
		{[]string{"RXE-2", "X1^^LOCAL^308182^^RXNORM"}, "d1", 2},
		{[]string{"RXE-2", "d1", "RXE-10", "0.5", "RXE-11", "g"}, "d1", 2},
		{[]string{"RXE-3", "10", "RXE-5", "TAB", "RXE-10", "1", "RXE-11", "BOX"}, "d1", 10},
		{[]string{"RXE-2", "INS^^L", "RXE-3", "10", "RXE-5", "UNT", "RXE-10", "1", "RXE-11", "VIAL"}, "d2", 1},
	} {
		got := f.orderOf(t, ordinary(c.fields...))
		want := pharmacy.Order{
			Hospital: "h1", OrderID: "9999", Patient: "p1", Cabinet: "c4e", Drug: c.drug, Quantity: c.quantity, OrderedAt: "2027-01-04T08:30:00Z",
			Origin: got.Origin, Validity: validity("2027-01-04T08:30:00Z", "2027-01-05T08:30:00Z"),
		}
		if got != want || got.Namespace != "RX" {
			t.Errorf("%v: placed %v", c.fields, got)
		}
	}
	for _, c := range [][]string{
		{"PID-3", "88^^^COUNTY^MR"}, {"PV1-3", "5 WEST"}, {"ORC-9", ""}, {"ORC-1", "XO"},
		{"RXE-2", "308182^^NDC"}, {"RXE-2", "308182^^RXNORM^INS^^L"}, {"RXE-11", "VIAL"}, {"RXE-11", "CAP"},
		{"RXE-10", "300", "RXE-11", "mg"}, {"RXE-10", "21"}, {"RXE-25", "500", "RXE-26", "mg"},
	} {
		f.wantRefusal(t, ordinary(c...), c[0])
	}
}

func TestASiteThatMovesTheQuantityCannotLeaveItsUnitBehind(t *testing.T) {
	given := newFixture(t, settings.Site{Facility: "h1", Fields: map[string][]string{"quantity": {"RXE-3"}}})
	given.wantRefusal(t, with("RXE-3", "4", "RXE-5", "mg", "RXE-10", ""), "RXE-5")
	given.wantRefusal(t, with("RXE-3", "1", "RXE-5", "TAB", "RXE-10", "21"), "RXE-10")
	own := newFixture(t, settings.Site{Facility: "h1", Fields: map[string][]string{"quantity": {"ZRX-1"}, "unit": {"ZRX-2"}}})
	own.wantRefusal(t, with("ZRX-1", "2", "ZRX-2", "mg"), "ZRX-2")
	own.orderOf(t, with("ZRX-1", "2", "ZRX-2", "TAB"))
}

func TestABareQuantityThatASiteHasMovedMayBeInTheDispenseUnits(t *testing.T) {
	for _, quantity := range []string{"RXE-3", "ZRX-1"} {
		site := settings.Site{Facility: "h1", Fields: map[string][]string{"quantity": {quantity}}}
		twoOf := func(unit string) string { return with(quantity, "2", "RXE-10", "", "RXE-11", unit) }
		f := newFixture(t, site)
		f.wantRefusal(t, twoOf("mg"), "could be in the unit of RXE-11")
		f.wantRefusal(t, twoOf("mL"), "could be in the unit of RXE-11")
		f.orderOf(t, twoOf("TAB"))
		f.orderOf(t, twoOf(""))
		withNoDigest(t).want(t, &settings.Tables{Sites: []settings.Site{site}}, twoOf("mg"), "AA")
	}
}
