package settings

import (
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
