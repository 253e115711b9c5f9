package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestADeliverToLocationIsReadAsThePatientsIs(t *testing.T) {
	f := newConfiguredFixture(t, siteOf(settings.Site{Fields: map[string][]string{"cabinet": {"PV1-3.2"}}}))
	for _, fields := range [][]string{{"RXE-42", "ward^c1"}, {"RXE-42", "c1"}, {"RXE-40", "c1^Cabinet one"}} {
		f.orderOf(t, with(append(fields, "PV1-3", "ward^c1")...))
	}
	f.placed = nil
	f.wantRefusal(t, with("PV1-3", "ward^c1", "RXE-42", "c1^c2"), "RXE-42")
}

func TestTwoCodesOfDeclaredSystemsAreTwoDrugs(t *testing.T) {
	f := newConfiguredFixture(t, vocabulary(intake.Tables{DrugSystems: []string{"L", "99RX"}}))
	f.wantRefusal(t, with("RXE-2", "d1^^L^d2^^99RX"), "RXE-2")
	f.orderOf(t, with("RXE-2", "d1^^L^d1^^99RX"))
}

func TestAnIdentifiersTypeCountsInAnyCase(t *testing.T) {
	f := newFixture(t)
	f.wantRefusal(t, with("PID-3", "a1^^^^mr~b1"), "PID-3")
	f.orderOf(t, with("PID-3", "a1^^^^mr"))
}

func TestACrumbOfATabletIsNoDose(t *testing.T) {
	dose := func(unit, item string) string {
		return with("RXE-3", "1", "RXE-5", unit, "RXE-10", "1", "RXE-11", item, "RXE-25", "2", "RXE-26", "mg")
	}
	f := newFixture(t)
	f.wantRefusal(t, dose("mcg", "TAB"), "RXE-3")
	f.orderOf(t, dose("mg", "TAB"))
	f.orderOf(t, dose("mcg", "EA")) // It may be a vial.
}
