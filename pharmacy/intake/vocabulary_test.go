package intake

import (
	"strings"
	"testing"
)

var (
	groups = Tables{Hospitals: []string{"h1", "h2"}, TimeZone: "Europe/London", Drugs: []Drug{{ID: "d1", Codes: []string{"L|1"}, PerItem: map[string]string{"mg": "2"}}}}
	h1s    = Tables{Hospitals: []string{"h1"}, Wards: map[string]string{"4 EAST": "c4"}, Drugs: []Drug{groups.Drugs[0], {ID: "d2", Codes: []string{"L|2"}}}}
	h3s    = Tables{Hospitals: []string{"h3"}, Drugs: []Drug{{ID: "d1", Codes: []string{"L|2"}, PerItem: map[string]string{"mg": "4"}}}}
)

func TestAHospitalHasAllTheTablesThatNameItAndNoOthers(t *testing.T) {
	all, err := Compile([]Tables{groups, h1s, h3s})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		hospital, code, drug, cabinet string
		items                         int64
	}{{"h1", "1", "d1", "c4", 2}, {"h1", "2", "d2", "c4", 0}, {"h2", "1", "d1", "4 EAST", 2}, {"h2", "2", "2", "4 EAST", 0}, {"h3", "2", "d1", "4 EAST", 1}, {"h3", "1", "1", "4 EAST", 0}} {
		d := all.Of(c.hospital).NewDraft()
		drug, items, cabinet := d.Drug("", Code{"L", c.code}), d.Quantity(Amount{Value: "4", Units: []string{"mg"}}), d.Cabinet("", "4 EAST")
		if drug != c.drug || items != c.items || cabinet != c.cabinet || d.Gaps.Has(GapDrug) != (c.drug == c.code) {
			t.Errorf("%+v got %d of %s at %s", c, items, drug, cabinet)
		}
	}
	if all.Of("h1").Zone() == nil || all.Of("h3").Zone() != nil {
		t.Error("the zone is not that of the tables")
	}
}

func TestAHospitalsTablesMayNotDisagree(t *testing.T) {
	for want, other := range map[string]Tables{
		"time_zone is":       {TimeZone: "Europe/Paris"},
		"wards.4 EAST is":    {Wards: map[string]string{"4 EAST": "c5"}},
		"is given twice":     {Drugs: h3s.Drugs},
		"another drug's too": {Drugs: []Drug{{ID: "d3", Codes: []string{"L|1"}}}},
	} {
		other.Hospitals = []string{"h1"}
		if _, err := Compile([]Tables{groups, h1s, other}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
