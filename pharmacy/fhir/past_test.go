package fhir

import (
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestWhatABuildOfFormat7AdmittedIsNotRefusedForGood(t *testing.T) {
	c, stored := &cell{Cell: et.New(t), t: t}, goodOrder
	stored.Origin = pharmacy.Origin{Door: doorName, Namespace: "urn:ehr"}
	c.Dispense(stored)
	for _, e := range []edit{
		adding(active, `"extension":[{"url":"http://hl7.org/fhir/StructureDefinition/request-replaces"}]`),
		adding(active, `"meta":{"tag":[{"code":"HTEST "}]}`), adding(active, `"meta":{"security":[{"code":"HTEST "}]}`),
		{"08:30:00+", "08:30:00,0+"},
	} {
		c.wantCreate(e.body(), http.StatusServiceUnavailable, "may have dispensed")
		c.wantCreate(strings.Replace(e.body(), two, `"value":3`, 1), http.StatusUnprocessableEntity, "may have dispensed")
		c.wantCreate(strings.Replace(e.body(), "o_1", "o2", 1), http.StatusUnprocessableEntity, "")
	}
}

func TestALastDayInAnUnknownZoneEndsWhenItFirstCould(t *testing.T) {
	order, err := wholeOrderOf(inUTC(adding(performer, `"validityPeriod":{"end":"2027-01-05"}`)), settings.FHIR{})
	if ends := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC); err != nil || order.Validity.NotAfterNS != ends.UnixNano()-1 {
		t.Errorf("got %+v, %v", order.Validity, err)
	}
}
