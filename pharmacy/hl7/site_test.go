package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/settings"
)

func TestEverySpellingOfAFacilityFindsItsSite(t *testing.T) {
	for _, configured := range []string{"h1", "h1 "} {
		f := newFixture(t, settings.Site{Facility: configured, Fields: map[string][]string{"order_id": {"ORC-3"}}})
		for _, spelling := range []string{"h1", "h1 ", " h1", "~h1", "h1~", `""~ ~h1`, `\X6831\`, `h1\X20\`, "h1 ^1.2.3^ISO"} {
			if order := f.orderOf(t, with("MSH-4", spelling, "ORC-3", "filler")); order.OrderID != "filler" {
				t.Errorf("%q skipped the site %q, and placed %v", spelling, configured, order)
			}
		}
	}
}

func TestAnEmptyRepetitionDoesNotHideTheMessagesOffset(t *testing.T) {
	if order := newFixture(t).orderOf(t, with("MSH-7", "~20270104083100-0500")); order.OrderedAt != "2027-01-04T13:30:00Z" {
		t.Errorf("placed %v", order)
	}
}

func TestAHospitalsBareIDDoesNotSkipTheSiteThatSaysWhereItsOrdersIDsAre(t *testing.T) {
	byFiller := map[string][]string{"order_id": {"ORC-3"}}
	stMary := settings.Site{Facility: "ST MARY", Hospital: "h1", Fields: byFiller}
	f := newFixture(t, stMary)
	f.orderOf(t, with("MSH-4", "ST MARY", "ORC-3", "filler"))
	f.placed = nil
	f.wantRefusal(t, with("ORC-3", "filler"), "MSH-4")
	newFixture(t, stMary, settings.Site{Facility: settings.AnyFacility, Hospital: "h1"}).wantRefusal(t, with("MSH-4", "St Mary", "ORC-3", "filler"), "MSH-4")

	for _, sites := range [][]settings.Site{
		{stMary, {Facility: "h1", Fields: byFiller}},
		{stMary, {Facility: settings.AnyFacility, Fields: byFiller}},
		{{Facility: "ST MARY", Hospital: "h2", Fields: byFiller}},
	} {
		newFixture(t, sites...).orderOf(t, with("ORC-3", "filler"))
	}
}
