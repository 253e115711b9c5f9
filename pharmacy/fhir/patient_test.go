package fhir

import (
	"net/http"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy/intake"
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

func TestACancellationMayNameItsPatientByAnyNumberThatItsOrderGave(t *testing.T) {
	const mrn = `"identifier":{"system":"urn:mrn","value":"4711"}`
	for members, stops := range map[string]bool{
		`"reference":"Patient/17"`:                                        true,
		`"reference":"https://ehr.example/fhir/Patient/17"`:               true,
		`"reference":"Patient/17/_history/2"`:                             true,
		`"reference":"Patient/18"`:                                        false,
		`"identifier":{"system":"urn:mrn","value":"17"}`:                  false,
		`"identifier":{"system":"urn:other","value":"17"}`:                false,
		`"reference":"Patient/17",` + strings.Replace(mrn, "47", "48", 1): false,
	} {
		order := edit{subject, `"subject":{"reference":"Patient/17/_history/2",` + mrn + `}`}.body()
		stop := strings.Replace(edit{subject, `"subject":{` + members + `}`}.body(), active, `"status":"cancelled"`, 1)
		c := &cell{Cell: et.New(t), t: t, tables: intake.Tables{PatientIDAuthorities: []string{"urn:mrn"}}}
		c.wantCreate(order, http.StatusCreated, "completed")
		if stops {
			c.wantCreate(stop, http.StatusConflict, "too late")
		} else {
			c.wantCreate(stop, http.StatusUnprocessableEntity, "another patient")
		}
	}
}

func TestARecordNumberIsNotShownOrSearchedAsAPatientsID(t *testing.T) {
	const typed = `"type":{"coding":[{"system":"http://terminology.hl7.org/CodeSystem/v2-0203","code":"MR"}]}`
	for said, tables := range map[string]intake.Tables{
		`"system":"urn:mrn"`: {PatientIDAuthorities: []string{"STMARY", "urn:mrn"}},
		typed:                {PatientIDType: "MR"},
	} {
		c, identifier := &cell{Cell: et.New(t), t: t, tables: tables}, `"identifier":{`+said+`,"value":"4711"}`
		c.wantCreate(edit{subject, `"subject":{"reference":"Patient/17",` + identifier + `}`}.body(), http.StatusCreated, `"subject":{"type":"Patient",`+identifier+`}`)
		for _, query := range []string{"patient=Patient/4711", "patient=4711", "subject=Patient/17"} {
			c.want(http.MethodGet, "/MedicationDispense?"+query, "", http.StatusBadRequest, "vocabulary")
		}
	}
	c := &cell{Cell: et.New(t), t: t, tables: intake.Tables{PatientIDAuthorities: []string{"urn:mrn", "Patient/"}}}
	c.wantCreate(good, http.StatusCreated, subject)
}
