package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

var (
	drugInFourthComponent = &settings.Tables{Sites: []settings.Site{{Facility: "h1", Fields: map[string][]string{"drug": {"RXE-2.4", "RXO-1.4"}}}}}
	drugsByNDC            = vocabulary(intake.Tables{Drugs: []intake.Drug{
		{ID: "d1", Codes: []string{"NDC|00002143380", "NDC|00002143381"}},
		{ID: "d2", Codes: []string{"NDC|00002143480"}},
		{ID: "d3", Codes: []string{"NDC|00002143580"}, PerItem: map[string]string{"TAB": "1", "mg": "10"}},
	}})
)

// tenMilligrams is 10 mg as two tablets, with only the prescriber's strength, which is 5 mg.
func tenMilligrams(prescribed, encoded string, fields ...string) string {
	return with(append([]string{
		"RXO-1", prescribed, "RXO-18", "5", "RXO-19", "mg", "RXE-2", encoded, "RXE-3", "10", "RXE-5", "mg", "RXE-11", "TAB",
	}, fields...)...)
}

func TestAnotherProductsStrengthChecksNoDose(t *testing.T) {
	site, table := newConfiguredFixture(t, drugInFourthComponent), newConfiguredFixture(t, drugsByNDC)
	site.wantRefusal(t, tenMilligrams("^^^d2", "^^^d1"), "RXE-5")
	site.wantRefusal(t, tenMilligrams("", "^^^d1"), "RXE-5")
	site.wantRefusal(t, tenMilligrams("M^^L^d2", "M^^L^d1"), "RXE-5")
	table.wantRefusal(t, tenMilligrams("M^^L^00002143480^^NDC", "M^^L^00002143380^^NDC"), "RXE-5")
	table.wantRefusal(t, tenMilligrams("M^^L^00002149999^^NDC", "M^^L^00002143380^^NDC"), "RXE-5")
}

func TestThePrescribersStrengthStopsNoGoodOrder(t *testing.T) {
	site, table := newConfiguredFixture(t, drugInFourthComponent), newConfiguredFixture(t, drugsByNDC)
	site.orderOf(t, tenMilligrams("^^^d1", "^^^d1"))
	site.orderOf(t, tenMilligrams("M^^L", "M^^L^d1"))
	site.orderOf(t, tenMilligrams("^^^d2", "^^^d1", "RXE-3", "2", "RXE-5", "TAB"))
	site.orderOf(t, tenMilligrams("^^^d2", "^^^d1", "RXE-25", "5", "RXE-26", "mg"))
	table.orderOf(t, tenMilligrams("M^^L", "M^^L^00002143380^^NDC"))
	table.orderOf(t, tenMilligrams("M^^L^00002143381^^NDC", "M^^L^00002143380^^NDC"))
	table.orderOf(t, tenMilligrams("M^^L^00002143380^^NDC", "M^^L^00002143580^^NDC", "RXE-10", "1"))
}

func TestAnOrderThatWasAdmittedOnAnotherProductsStrengthIsStillKnownByItsRecord(t *testing.T) {
	substituted := tenMilligrams("^^^d2", "^^^d1", "RXE-3", "7.5")
	withNoDigest(t).want(t, drugInFourthComponent, substituted, "AA")

	d := newCellDesk(t)
	d.want(t, drugInFourthComponent, edit(substituted, "d2", "d1"), "AA")
	d.want(t, drugInFourthComponent, substituted, "AA")
	if d.want(t, drugInFourthComponent, edit(substituted, "o1", "o2"), "AE o2:unsupported"); d.released != 1 {
		t.Errorf("%d doses left", d.released)
	}
}
