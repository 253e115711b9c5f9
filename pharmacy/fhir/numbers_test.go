package fhir

import (
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func (c *cell) mustChange(change pharmacy.Change) {
	c.t.Helper()
	revise, err := pharmacytest.Revise(change)
	if err != nil || c.Commit(&wire.Command{Kind: &wire.Command_Revise{Revise: revise}}).Why != "" {
		c.t.Fatal("the change is refused: ", err)
	}
}

func (c *cell) termsFor(patient string) *pharmacy.Terms {
	at := func(from time.Duration) string { return c.Now.Add(from).UTC().Format(time.RFC3339) }
	return &pharmacy.Terms{Patient: patient, Drug: "d0003", Quantity: 2, Start: at(-time.Hour), End: at(time.Hour), AsOf: at(-time.Hour)}
}

func TestAStopMeansAPrescriptionOnlyIfItsDrugAndSystemFit(t *testing.T) {
	c := newWard(t)
	c.wantCreate(revision("active", "31"), http.StatusCreated, "")
	c.wantCreate(revision("stopped", "32", "d0003", "d0004"), http.StatusUnprocessableEntity, "was not changed")
	c.wantCreate(revision("stopped", "32", "urn:ehr", "urn:onco"), http.StatusUnprocessableEntity, "was not changed")
	c.wantCreate(revision("stopped", "32", "d0003", "not a code"), http.StatusOK, `"stopped"`)
}

func TestAPrescriptionFromHL7IsReadEditedAndPutBackUnderTheHospitalsSystem(t *testing.T) {
	c := newWard(t)
	c.tables.FHIROrderID = "urn:ehr"
	c.mustChange(pharmacy.Change{Hospital: et.Hospital, ID: "o_1", Terms: c.termsFor("p1"), Origin: pharmacy.Origin{Door: "hl7", Namespace: "CPOE"}})
	read := c.ask(http.MethodGet, ownPath, "").Body.String()
	c.want(http.MethodPut, ownPath, strings.Replace(read, `"active"`, `"stopped"`, 1), http.StatusOK, `"stopped"`)
}

func TestASearchForDispensesHasTheRemovalsAndEveryID(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.mustChange(pharmacy.Change{Hospital: et.Hospital, ID: "rx", Terms: c.termsFor("p1")})
	c.ask(http.MethodGet, "/metadata", "") // That makes the service.
	link := pharmacy.Link{Hospital: et.Hospital, Patient: "p1", SameAs: "p2", AsOf: c.Now.Add(-time.Minute).UTC().Format(time.RFC3339), Why: "a test"}
	if _, err := c.service.Link(t.Context(), c.grant, link, 0); err != nil {
		t.Fatal(err)
	}
	for id, patient := range map[string]string{"o1": "p1", "o2": "p2"} {
		order := c.Order(id, patient, "d0003")
		order.Prescription = "rx"
		c.Dispense(order)
	}
	for id, of := range map[string]string{"own": "", "same": "o1"} {
		removal := pharmacy.Movement{
			Hospital: et.Hospital, ID: id, Kind: pharmacy.Taken, Patient: "p1", Cabinet: "c1", Drug: "d0003", Quantity: 1,
			At: c.Now.Add(-25 * time.Hour).UTC().Format(time.RFC3339), By: "nurse", OrderID: of, Prescription: "rx",
		}
		if of != "" {
			removal.At = link.AsOf
		}
		if _, err := c.service.Report(t.Context(), c.grant, removal, 0); err != nil {
			t.Fatal(err)
		}
	}
	for _, search := range []string{"prescription=rx", "patient=p1", "patient=p2&status=completed", "status=completed"} {
		c.want(http.MethodGet, "/MedicationDispense?"+search, "", http.StatusOK, `"total":3`)
	}
	c.want(http.MethodGet, "/MedicationDispense?identifier=own", "", http.StatusOK, `"total":1`)
	c.want(http.MethodGet, "/MedicationRequest?patient=p1", "", http.StatusOK, `"total":1`)

	link.AsOf = c.Now.UTC().Format(time.RFC3339)
	if _, err := c.service.Unlink(t.Context(), c.grant, link, 0); err != nil {
		t.Fatal(err)
	}
	c.want(http.MethodGet, "/MedicationDispense?prescription=rx", "", http.StatusOK, `"total":3`)
	c.want(http.MethodGet, "/MedicationDispense?patient=p2", "", http.StatusOK, `"total":1`)
}
