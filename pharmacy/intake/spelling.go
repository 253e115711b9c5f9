package intake

import (
	"maps"
	"slices"
	"strings"

	"larchfield.example/unidose/once"
)

// checkNames finds the entries that no message could match, or that no order could be made of.
func (t Tables) checkNames(complain complaint) {
	// A message's values are read without the spaces around them.
	texts := func(key string, texts ...string) {
		for _, text := range texts {
			if text == "" || text != strings.TrimSpace(text) {
				complain("%s: %q is empty, or has a space at one end", key, text)
			}
		}
	}
	complain.ids("hospitals", slices.DeleteFunc(slices.Clone(t.Hospitals), func(hospital string) bool { return hospital == AnyHospital })...)
	for _, ward := range slices.Sorted(maps.Keys(t.Wards)) {
		texts("wards", ward)
		complain.ids("wards."+ward, t.Wards[ward])
	}
	texts("patient_id_authorities", t.PatientIDAuthorities...)
	if t.PatientIDType != "" {
		texts("patient_id_type", t.PatientIDType)
	}
	if t.FHIROrderID != "" {
		texts("fhir_order_id", t.FHIROrderID)
	}
}

func (drug Drug) checkNames(complain complaint) {
	complain.ids("drug.id", drug.ID)
	for _, code := range drug.Codes {
		if system, value, _ := strings.Cut(code, "|"); value == "" || strings.TrimSpace(system)+"|"+strings.TrimSpace(value) != code {
			complain("drug %s: codes: %q is not SYSTEM|CODE, with no space around either", drug.ID, code)
		}
	}
}

func (complain complaint) ids(key string, ids ...string) {
	for _, id := range ids {
		if err := once.CheckName("", id); err != nil {
			complain("%s: %q %s", key, id, strings.TrimSpace(err.Error()))
		}
	}
}
