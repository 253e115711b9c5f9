package settings

import (
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
)

func TestAnOrderIsNamedByOneFieldThatNoResendRenews(t *testing.T) {
	for _, c := range []struct {
		paths []string
		sound bool
	}{
		{[]string{"MSH-10"}, false}, {[]string{"MSH-7.1"}, false}, {[]string{"ORC-2", "ORC-3"}, false},
		{[]string{"ORC-3"}, true}, {[]string{"ORC-10"}, true},
	} {
		tables := Tables{Sites: []Site{{Facility: "h1", Fields: map[string][]string{"order_id": c.paths}}}}
		if err := tables.check(); (err == nil) != c.sound {
			t.Errorf("%s gave %v", c.paths, err)
		}
	}
}

func TestAFHIRKeyIsATypeOrASystem(t *testing.T) {
	for key, sound := range map[string]bool{"": true, "PLAC": true, "FILL": true, "urn:ehr": true, "plac": false, Unkeyed: false} {
		tables := Tables{Vocabularies: []intake.Tables{{Hospitals: []string{"h1"}, FHIROrderID: key}}}
		if err := tables.check(); (err == nil) != sound {
			t.Errorf("%q gave %v", key, err)
		}
	}
}

func TestTheCellsTextHasEachHospitalsKeyAndNoOtherSetting(t *testing.T) {
	unkeyed := intake.Tables{Hospitals: []string{"h1"}, TimeZone: "Europe/London"}
	tables := Tables{Vocabularies: []intake.Tables{unkeyed}}
	if tables.Namings() != new(Tables).Namings() {
		t.Errorf("a vocabulary with no key gives %s", tables.Namings())
	}
	tables.Vocabularies = append(tables.Vocabularies, intake.Tables{Hospitals: []string{intake.AnyHospital}, FHIROrderID: intake.Placer})
	keys, err := new(Tables).KeysIn(tables.Namings())
	if err != nil || keys.FHIROrderID("h1") != "" || keys.FHIROrderID("h2") != intake.Placer {
		t.Errorf("got %+v, %v", keys, err)
	}
}

func TestATableThatCanNeverMatchDoesNotLoad(t *testing.T) {
	vocabulary := func(v intake.Tables) Tables {
		v.Hospitals = append(v.Hospitals, "h9")
		return Tables{Vocabularies: []intake.Tables{v}}
	}
	for wrong, right := range map[string]string{"h1, h2": "h1", "h1 ": "h1"} {
		for key, table := range map[string]func(string) Tables{
			"hospitals": func(id string) Tables { return vocabulary(intake.Tables{Hospitals: []string{id}}) },
			"wards":     func(id string) Tables { return vocabulary(intake.Tables{Wards: map[string]string{"4 EAST": id}}) },
			"drug.id":   func(id string) Tables { return vocabulary(intake.Tables{Drugs: []intake.Drug{{ID: id}}}) },
			"hospital":  func(id string) Tables { return Tables{Sites: []Site{{Facility: "ST MARY", Hospital: id}}} },
		} {
			bad, good := table(wrong), table(right)
			if err := bad.check(); err == nil || !strings.Contains(err.Error(), key) || good.check() != nil {
				t.Errorf("%q in %s gave %v, and %q gave %v", wrong, key, err, right, good.check())
			}
		}
	}
	for key, tables := range map[string]Tables{
		"wards":                  vocabulary(intake.Tables{Wards: map[string]string{"ICU ": "c1"}}),
		"codes":                  vocabulary(intake.Tables{Drugs: []intake.Drug{{ID: "d1", Codes: []string{"L| 4711"}}}}),
		"patient_id_authorities": vocabulary(intake.Tables{PatientIDAuthorities: []string{" STMARY"}}),
		"patient_id_type":        vocabulary(intake.Tables{PatientIDType: "MR "}),
		"fhir_order_id":          vocabulary(intake.Tables{FHIROrderID: "urn:ehr "}),
		"first component":        {Sites: []Site{{Facility: "STM^1.2.3^ISO", Hospital: "h1"}}},
		"hospital: is required":  {Sites: []Site{{Facility: "ST MARY"}}},
	} {
		if err := tables.check(); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%s gave %v", key, err)
		}
	}
}
