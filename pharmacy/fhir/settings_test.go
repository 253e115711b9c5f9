package fhir

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

const rxNorm = "http://www.nlm.nih.gov/research/umls/rxnorm"

func TestACodeOfAnUndeclaredSystemIsRefused(t *testing.T) {
	contained := `"medicationReference":{"reference":"#m"},"contained":[{"resourceType":"Medication","id":"m","code":{"coding":[{"system":"` + rxNorm + `","code":"d0003"}]}}]`
	for _, e := range []edit{{defaultDrugSystem, rxNorm}, {medication, contained}} {
		for _, fhir := range []settings.FHIR{{}, {DrugSystem: "urn:ours"}} {
			if _, err := orderOf(e.body(), fhir); err == nil || !strings.Contains(err.Error(), "drug_systems") {
				t.Errorf("%s: got %v", e.new, err)
			}
			if order, err := orderOf(e.body(), fhir, intake.Tables{Hospitals: []string{"h1"}, DrugSystems: []string{"RXNORM"}}); err != nil || order != goodOrder {
				t.Errorf("%s, once declared: got %+v, %v", e.new, order, err)
			}
		}
	}
	if _, err := orderOf(edit{defaultDrugSystem, "http://hl7.org/fhir/sid/ndc"}.body(), settings.FHIR{}); err == nil {
		t.Error("our own code passed for an NDC")
	}
	for _, e := range []edit{{`"system":"` + defaultDrugSystem + `",`, ""}, {`"d0003"}`, `"d0003"},{"system":"` + rxNorm + `","code":"197"}`}} {
		if order, err := orderOf(e.body(), settings.FHIR{}); err != nil || order != goodOrder {
			t.Errorf("%s: got %+v, %v", e.new, order, err)
		}
	}
}

func inUTC(e edit) string {
	return strings.Replace(e.body(), goodOrder.OrderedAt, "2027-01-04T07:30:00Z", 1)
}

func TestADateInAnUnknownZonePassesOnlyIfNoZoneWouldChangeTheAnswer(t *testing.T) {
	for e, passes := range map[edit]bool{
		adding(performer, `"validityPeriod":{"end":"2027-01-04"}`):                      false,
		adding(performer, `"validityPeriod":{"end":"2027-01-03"}`):                      false,
		repeating(`"boundsPeriod":{"end":"2027-01-04"}`):                                false,
		dosage(`"timing":{"event":["2027-01-03"]}`):                                     false,
		adding(performer, `"validityPeriod":{"start":"2027-01-03","end":"2027-01-05"}`): true,
	} {
		if _, err := orderOf(inUTC(e), settings.FHIR{}); (err == nil) != passes || err != nil && !strings.Contains(err.Error(), "time_zone") {
			t.Errorf("%s: got %v", e.new, err)
		}
	}
	sydney := intake.Tables{Hospitals: []string{"h1"}, TimeZone: "Australia/Sydney"}
	order, err := wholeOrderOf(inUTC(adding(performer, `"validityPeriod":{"end":"2027-01-04"}`)), settings.FHIR{}, sydney)
	if midnight := time.Date(2027, 1, 4, 13, 0, 0, 0, time.UTC); err != nil || order.Validity.NotAfterNS != midnight.UnixNano()-1 {
		t.Errorf("in Sydney: got %+v, %v", order.Validity, err)
	}
}

func TestLatenessCountsFromTheEvent(t *testing.T) {
	body := dosage(`"timing":{"event":["2027-01-03T09:00:00Z"],"repeat":{"boundsPeriod":{"start":"2027-01-04T07:30:00Z"}}}`).body()
	order, err := wholeOrderOf(body, settings.FHIR{})
	if lapses := time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC); err != nil || order.Validity.NotAfterNS != lapses.UnixNano() {
		t.Errorf("got %+v, %v", order.Validity, err)
	}
}

func TestOnlyTheLostNameCanTellWhetherARequestIsAResend(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t, tables: intake.Tables{Drugs: []intake.Drug{{ID: "d0003"}}}}
	c.Dispense(goodOrder)
	resend := edit{defaultDrugSystem + `","code":"d0003"`, `urn:local","code":"4711"`}.body()
	c.wantCreate(resend, http.StatusServiceUnavailable, "vocabulary.drug")
	c.wantCreate(strings.Replace(resend, "active", "draft", 1), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(strings.Replace(resend, two, `"value":3`, 1), http.StatusUnprocessableEntity, "may have dispensed")
	c.tables.Drugs[0].Codes = []string{"urn:local|4711"}
	if c.wantCreate(resend, http.StatusOK, "completed"); c.LastAdmission() != 1 {
		t.Errorf("%d orders were admitted", c.LastAdmission())
	}
}

func TestAnOrderFromADiskOfFormat7GetsItsRecord(t *testing.T) {
	c, stored, occurrence := &cell{Cell: et.New(t), t: t}, goodOrder, sha256.Sum256([]byte(`["group urn:g|1"]`))
	stored.Origin = pharmacy.Origin{Door: doorName, Namespace: "urn:ehr", Occurrence: hex.EncodeToString(occurrence[:12])}
	c.Dispense(stored)
	resend := adding(active, `"groupIdentifier":{"system":"urn:g","value":"1"}`).body()
	for _, change := range []edit{{}, {authoredOn + ",", ""}, {defaultDrugSystem, "urn:drugs"}} {
		changed := strings.Replace(resend, change.old, change.new, 1)
		c.wantCreate(changed, http.StatusOK, "completed")
		c.wantCreate(strings.Replace(changed, `"value":"1"`, `"value":"2"`, 1), http.StatusServiceUnavailable, "may have dispensed")
		c.wantCreate(strings.Replace(changed, two, `"value":3`, 1), http.StatusUnprocessableEntity, "")
	}
	if c.LastAdmission() != 1 {
		t.Errorf("%d orders were admitted", c.LastAdmission())
	}
}
