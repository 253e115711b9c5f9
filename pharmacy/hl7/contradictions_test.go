package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestAUnitWhoseNameContradictsItsCodeIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"RXE-11", "EA^Box of 10 tablets"}, {"RXE-11", "EA^each box"}, {"RXE-11", "EA^^L^BX^Box^X"}, {"RXE-11", "EA^each^L^BX"},
		{"RXE-5", "mg^microgram", "RXE-3", "500"},
	})
	f := newConfiguredFixture(t, &settings.Tables{Vocabularies: []intake.Tables{{
		Hospitals: []string{"h1"}, Units: []string{"VIAL", "vial of 10 mL"},
		Drugs: []intake.Drug{{ID: "d1", PerItem: map[string]string{"TAB": "1", "mg": "2"}}, {ID: "d2"}},
	}}})
	f.wantRefusal(t, with("RXE-2", "d1", "RXE-11", "TAB^mg"), "RXE-11")
	f.wantRefusal(t, with("RXE-2", "d1", "RXE-11", "MG^microgram"), "RXE-11")
	f.wantRefusal(t, with("RXE-2", "d2", "RXE-11", "VIAL^mL"), "RXE-11")
	f.orderOf(t, with("RXE-2", "d2", "RXE-11", "VIAL^Vial of 10 mL"))
}

func TestAFrequencyWhoseNameSaysMoreThanOnceIsRefused(t *testing.T) {
	refuseEach(t, [][]string{{"TQ1-3", "ONCE^Once PRN"}, {"TQ1-3", "ONCE&Once daily&L"}})
}

func TestTwoDosesInOneOrderAreRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"RXE-7", "^Give 10 mg now", "RXE-3", "5", "RXE-5", "mg", "RXE-25", "2.5", "RXE-26", "mg"},
		{"TQ1-2", "1^g", "RXE-3", "500", "RXE-5", "mg", "RXE-11", "TAB", "RXE-25", "250", "RXE-26", "mg"},
		{"RXE-7", "^2 tablets now and 2 tablets with food"},
		{"RXE-7", "^500 mg now and 0.5 g with food", "RXE-11", "TAB"},
	})
}

func TestEveryStrengthOfOneItemIsUsedToCheckTheDose(t *testing.T) {
	refuseEach(t, [][]string{
		{"RXE-3", "500", "RXE-5", "mg", "RXE-25", "250", "RXE-26", "mg", "RXE-33", "1", "RXE-34", "TAB", "RXE-10", "20"},
		{"RXO-2", "500", "RXO-4", "mg", "RXO-1", "d1", "RXO-18", "250", "RXO-19", "mg", "RXE-10", "20"},
	})
	f := newFixture(t)
	f.wantRefusal(t, with("RXE-3", "500", "RXE-5", "mg", "RXE-25", "250", "RXE-26", "mg", "RXE-33", "5", "RXE-34", "mL"), "RXE-5")
	f.wantRefusal(t, with("RXO-2", "500", "RXO-4", "mg", "RXO-1", "another", "RXO-18", "250", "RXO-19", "mg"), "RXO-4")
}

func TestAPrescribersMilligramsDoNotBecomeItemsByLosingTheirUnit(t *testing.T) {
	refuseEach(t, [][]string{{"RXE-11", "", "RXE-10", "4", "RXO-11", "4", "RXO-12", "mg"}})
	newFixture(t).orderOf(t, with("RXE-11", "TAB", "RXO-11", "4", "RXO-12", "mg"))
}

func TestANextDoseThatDiffersInAmountOrTimeIsNoResend(t *testing.T) {
	f := newFixture(t)
	for _, pair := range [][2][]string{
		{{"RXE-32", "202701040400"}, {"RXE-32", "202701040800"}},
		{{"RXE-3", "1.5", "RXE-5", "TAB"}, {"RXE-3", "2", "RXE-5", "TAB"}},
		{{"RXE-3", "30", "RXE-5", "mg", "RXE-25", "20", "RXE-26", "mg"}, {"RXE-3", "40", "RXE-5", "mg", "RXE-25", "20", "RXE-26", "mg"}},
		{{"ORC-15", "202701040830", "TQ1-7", "202701040400"}, {"ORC-15", "202701040830", "TQ1-7", "202701040800"}},
	} {
		first := f.orderOf(t, with(pair[0]...))
		if f.orderOf(t, with(pair[1]...)) == first || f.orderOf(t, with(append(pair[0], "MSH-7", "202701040900+0000")...)) != first {
			t.Errorf("%v passes for a resend of %v, or a true resend does not", pair[1], pair[0])
		}
	}
}

func TestTheUsualWaysToSayTwoTabletsOncePass(t *testing.T) {
	f := newFixture(t)
	for _, fields := range [][]string{
		{"RXE-11", "tab(s)"}, {"RXE-11", "C48542^Tablet Dosing Unit^NCI"}, {"RXE-11", "TAB^Tablet, film coated^L^{tbl}^Tablet^99X"},
		{"TQ1-2", "1.0"}, {"TQ1-3", "STAT^Immediately"}, {"TQ1-11", "one-time dose"},
		{"RXE-7", "^2 tab(s), Oral, Once"}, {"RXE-7", "^2 tabs PO x1 dose"},
		{"RXE-7", "^Take 2 tablets (1 g total) by mouth once for 1 dose.", "RXE-3", "1000", "RXE-5", "mg", "RXE-11", "TAB", "RXE-25", "500", "RXE-26", "mg"},
	} {
		if order := f.orderOf(t, with(fields...)); order.Quantity != 2 {
			t.Errorf("%v: placed %v", fields, order)
		}
	}
}
