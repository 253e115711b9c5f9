package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestEveryWordingOfAUnitMustBeKnownToMeanTheSame(t *testing.T) {
	f := newConfiguredFixture(t, &settings.Tables{Vocabularies: []intake.Tables{{
		Hospitals: []string{"h1"}, Units: []string{"VIAL"},
		Drugs: []intake.Drug{{ID: "d1", Codes: []string{"L|d1"}, PerItem: map[string]string{"mg": "5", "TAB": "10"}}, {ID: "d2"}},
	}}})
	for _, unit := range []string{"mg^µg", "mg^mg/kg", "mg^mg^UCUM^mg/kg^^L", "mg^mg^UCUM^mg/kg^mg^L", "mg^^/kg", "EA^tablet"} {
		f.wantRefusal(t, with("RXE-10", "500", "RXE-11", unit), "RXE-11")
	}
	for _, unit := range []string{"EA^^^^^^^^box of 10", "EA^each^L^BX^each^L", "VIAL^box of 10"} {
		f.wantRefusal(t, with("RXE-2", "d2", "RXE-11", unit), "RXE-11")
	}
	if order := f.orderOf(t, with("RXE-10", "10000", "RXE-11", "ug^µg^UCUM^mcg^micrograms^L")); order.Quantity != 2 {
		t.Errorf("10 mg in items of 5 mg placed %v", order)
	}
}

func TestADoseThatCannotBeTurnedIntoItemsIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"RXE-5", "mg", "RXE-3", "1000", "RXE-25", "10", "RXE-26", "mg", "RXE-33", "1", "RXE-34", "mL", "RXE-10", "100"},
		{"RXE-26", "mg/mL", "RXE-25", "10", "RXE-3", "1000", "RXE-5", "mg", "RXE-10", "100"},
		{"RXE-5", "mg", "RXE-3", "5", "TQ1-3", "ONCE", "RXE-10", "30"},
		{"RXE-5", "mg", "RXE-3", "5", "RXE-10", "30", "RXE-11", "TAB"},
		{"RXE-7", "^5 mg once", "RXE-10", "30"},
	})
}

func TestASecondCodingOrAnOriginalTextThatSaysMoreIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"TQ1-3", "ONCE&Once&L&PRN"}, {"TQ1-9", "R^Routine^L^PRN"}, {"TQ1-9", "T^Timed for 22:00"}, {"ORC-7", "^^^^^R&PRN"},
		{"RXE-7", "PO^^Q6H"}, {"RXE-2", "d1^^L^d2^^L"},
	})
	ignoring := newConfiguredFixture(t, &settings.Tables{Vocabularies: []intake.Tables{{Hospitals: []string{"h1"}, IgnoreInstructions: true}}})
	ignoring.wantRefusal(t, with("TQ1-3", "ONCE^Once PRN"), "TQ1-3")
}

func TestATextPassesOnlyIfTheWholeOfItIsListed(t *testing.T) {
	refuseEach(t, [][]string{
		{"RXE-7", "^one dose now and one dose with food"}, {"NTE-3", "one dose now & one dose with food"},
		{"NTE-3", "2 tablets now and with food"},
		{"RXE-27", "^only if in pain"}, {"RXO-20", "^only if in pain"},
	})
	newFixture(t).wantRefusal(t, message("d1")+"OBX|1|NM|INR||4.2\rNTE|1||hold until it is under 3\r", "NTE-3")
	f := newConfiguredFixture(t, &settings.Tables{Vocabularies: []intake.Tables{{Hospitals: []string{"h1"}, HarmlessPhrases: []string{"Pain", "max 4 g a day"}}}})
	f.orderOf(t, with("RXE-27", "^pain", "NTE-3", "Max 4 g a day."))
	f.wantRefusal(t, with("NTE-3", "with pain"), "NTE-3")
	f.wantRefusal(t, with("NTE-3", "take with food, pain"), "NTE-3")
}

func TestASitesZoneDoesNotOverruleTheMessagesOffset(t *testing.T) {
	f := newFixture(t, settings.Site{Facility: "h1", TimeZone: "America/New_York"})
	f.wantRefusal(t, with("MSH-7", "20270104083100-0800", "ORC-9", "20270104083000-0800", "TQ1-7", "202701041130"), "TQ1-7")
	f.wantRefusal(t, with("MSH-7", "20270104083100-0800"), "ORC-9")
	if order := f.orderOf(t, with("MSH-7", "20270104083100-0500")); order.OrderedAt != "2027-01-04T13:30:00Z" {
		t.Errorf("placed %v", order)
	}
}

func TestANameWithAnAmpersandIsNotCutShort(t *testing.T) {
	refuseEach(t, [][]string{{"PV1-3", "L&D"}, {"RXE-42", "c1&2"}, {"MSH-4", "h1&2"}})
	newFixture(t, settings.Site{Facility: "h1", Fields: map[string][]string{"cabinet": {"ZPV-1.2"}}}).wantRefusal(t, with("ZPV-1", "x^L&D"), "ZPV-1")
	newFixture(t, settings.Site{Facility: "h1", Fields: map[string][]string{"patient": {"ZPI-1"}}}).wantRefusal(t, with("ZPI-1", "9^^^^SS~p&1"), "ZPI-1")
	f := newConfiguredFixture(t, &settings.Tables{Vocabularies: []intake.Tables{{Hospitals: []string{"h1"}, Wards: map[string]string{"L&D": "c7"}}}})
	if order := f.orderOf(t, with("PV1-3", `L\T\D`)); order.Cabinet != "c7" {
		t.Errorf("placed %v", order)
	}
}

func TestAModeInWhichNobodyLearnsOfARejectionIsRefused(t *testing.T) {
	for mode, want := range map[string]string{
		"AL|NE": "CE :unsupported", "AL|": "CE :unsupported", "AL|SU": "CE :unsupported", "NE|NE": "AE :unsupported",
	} {
		f := newFixture(t)
		if got := f.exchange(t, edit(message("rejected"), "MODE", mode)); got != want || f.placed != nil {
			t.Errorf("%s: got %s, want %s, and placed %v", mode, got, want, f.placed)
		}
	}
}

func TestAStrengthIsHeldAgainstTheSitesTableInWhateverUnitItIsGiven(t *testing.T) {
	f := newConfiguredFixture(t, &settings.Tables{Vocabularies: []intake.Tables{{Hospitals: []string{"h1"}, Drugs: []intake.Drug{
		{ID: "tablet", PerItem: map[string]string{"TAB": "1", "mg": "10"}},
		{ID: "vial", PerItem: map[string]string{"mL": "5", "mg": "50"}},
		{ID: "strip", PerItem: map[string]string{"TAB": "10"}},
	}}}})
	twoTablets := func(mg string) string {
		return with("RXE-2", "tablet", "RXE-11", "TAB", "RXE-25", mg, "RXE-26", "mg", "RXE-33", "1", "RXE-34", "TAB")
	}
	fiveML := func(mgPerML string) string {
		return with("RXE-2", "vial", "RXE-10", "5", "RXE-11", "mL", "RXE-25", mgPerML, "RXE-26", "mg", "RXE-33", "1", "RXE-34", "mL")
	}
	f.orderOf(t, twoTablets("10"))
	f.wantRefusal(t, twoTablets("1"), "RXE-25")
	f.orderOf(t, fiveML("10"))
	f.wantRefusal(t, fiveML("1"), "RXE-25")
	// The sender means two tablets of 5 mg, and two items are twenty.
	f.wantRefusal(t, with("RXE-2", "strip", "RXE-3", "10", "RXE-5", "mg", "RXE-25", "5", "RXE-26", "mg"), "RXE-5")
}

func TestABareAmountThatCouldBeInAMeasureIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"RXE-11", "", "RXE-10", "100", "RXE-25", "10", "RXE-26", "mg", "RXE-33", "1", "RXE-34", "mL"},
		{"RXE-11", "", "RXE-10", "120", "RXE-5", "mL"},
		{"RXE-11", "", "RXE-10", "120", "RXO-12", "mL"},
		{"RXE-11", "", "RXE-10", "500", "RXE-3", "500", "RXO-2", "500", "RXO-4", "mg"},
	})
}

func TestASocialSecurityNumberWithNoTypeIsNotThePatient(t *testing.T) {
	refuseEach(t, [][]string{{"PID-3", "123456789^^^SSN"}, {"PID-3", "123456789^^^ssa"}})
}

func TestNeitherADecimalCommaNorARepetitionGetsATextPast(t *testing.T) {
	refuseEach(t, [][]string{
		{"NTE-3", ",5 tablets", "RXE-10", "5", "RXE-11", "TAB"},
		{"NTE-3", ", 5 tablets", "RXE-10", "5", "RXE-11", "TAB"},
		{"NTE-3", "Take . 5 tablets", "RXE-10", "5", "RXE-11", "TAB"},
		{"NTE-3", "1 tablet now~1 tablet now", "RXE-10", "1"},
		{"NTE-3", "one dose now~one dose~with food"},
		{"RXE-7", "^one dose now~^one dose"},
	})
}

func TestThePharmacistsTimingMayRepeatThePrescribersText(t *testing.T) {
	const timing = "TQ1|||||||||||2 tablets now\r"
	newFixture(t).orderOf(t, edit(message("d1"), "RXE", timing+"RXE", "RXR", timing+"RXR"))
}

func TestNoFractionRangeOrGroupedNumberPassesForItsLastDigits(t *testing.T) {
	f := withTables(t, intake.Tables{Drugs: []intake.Drug{{ID: "d1", PerItem: map[string]string{"mg": "250", "TAB": "1"}}}})
	saying := func(amount string) string { return with("RXE-2", "d1", "RXE-7", "^"+amount+", Oral, Once") }
	f.orderOf(t, saying("500 mg"))
	for _, amount := range []string{"1,500 mg", "1, 500 mg", "1 500 mg", "1/2 tablet", "1-2 tablets", "1 to 2 tablets", "1 or 2 tablets"} {
		f.wantRefusal(t, saying(amount), "RXE-7")
	}
}

// On 7 November 2027 New York has 01:30 twice.
func TestAStartInTheHourThatIsRepeatedMustBeDueAlready(t *testing.T) {
	f := newFixture(t, settings.Site{Facility: "h1", TimeZone: "America/New_York"})
	f.wantRefusal(t, with("MSH-7", "20271107010000", "TQ1-7", "202711070130"), "TQ1-7")
	f.orderOf(t, with("MSH-7", "20271107013000", "TQ1-7", "202711070130"))
}

// On 14 March 2027 New York has no 02:00.
func TestAStartInTheHourThatIsSkippedMustBeDueAlready(t *testing.T) {
	f := newFixture(t, settings.Site{Facility: "h1", TimeZone: "America/New_York"})
	f.wantRefusal(t, with("MSH-7", "20270314010000", "TQ1-7", "202703140200"), "TQ1-7")
	f.orderOf(t, with("MSH-7", "20270314030000", "TQ1-7", "202703140200"))
}

// On 31 October 2027 Berlin has 02:15 twice.
func TestAnEndInTheHourThatIsRepeatedIsTheEarlierOne(t *testing.T) {
	f := newFixture(t, settings.Site{Facility: "h1", TimeZone: "Europe/Berlin"})
	endOf := func(end string) int64 {
		return f.orderOf(t, with("MSH-7", "20271031013000", "TQ1-7", "202710310130", "TQ1-8", end)).Validity.NotAfterNS
	}
	if got, want := endOf("202710310215"), endOf("202710310215+0200"); got != want {
		t.Errorf("it ends at %d, want %d", got, want)
	}
}
