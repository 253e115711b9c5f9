package fhir

import (
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy/settings"
)

func TestAnotherAuthoritysNumberIsNotThisHospitalsPatient(t *testing.T) {
	for members, ours := range map[string]bool{
		`"identifier":{"system":"https://other.example/mrn","value":"p1"}`:                              false,
		`"reference":"Patient/17","identifier":{"system":"urn:oid:1.2.3","value":"p1"}`:                 false,
		`"identifier":{"value":"p1","assigner":{"display":"Other Hospital"}}`:                           false,
		`"identifier":{"value":"p1","assigner":{"reference":"Organization/h1"}}`:                        true,
		`"reference":"Patient/p1","identifier":{"system":"http://hl7.org/fhir/sid/us-ssn","value":"9"}`: true,
	} {
		order, err := orderOf(edit{subject, `"subject":{` + members + `}`}.body(), settings.FHIR{})
		if ours && (err != nil || order != goodOrder) || !ours && (err == nil || !strings.Contains(err.Error(), "patient_id_authorities")) {
			t.Errorf("%s: got %+v, %v", members, order, err)
		}
	}
}
