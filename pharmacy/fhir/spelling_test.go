package fhir

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"strings"
	"testing"
)

func TestEverySpellingOfASearchFindsTheOrder(t *testing.T) {
	c := keyedCell(t, "")
	c.wantCreate(good, http.StatusCreated, "completed")
	const base = "https://another.replica/fhir/h1/"
	for search, total := range map[string]string{
		"Request?patient=p1&intent=order": "1", "Request?patient=p1&intent=plan,order": "1", "Request?patient=p1&intent=plan": "0",
		"Request?subject:Patient=p1": "1", "Request?patient=" + base + "Patient/p1": "1", "Dispense?patient=Patient/p1/_history/2": "1",
		"Dispense?prescription=" + base + "MedicationRequest/o.-1": "1", "Dispense?prescription=MedicationRequest/o.-1/_history/1": "1",
	} {
		c.header = nil
		c.want(http.MethodGet, "/Medication"+search, "", http.StatusOK, `"total":`+total)
		kind, form, _ := strings.Cut(search, "?")
		c.want(http.MethodPost, "/Medication"+kind+"/_search?"+form, "", http.StatusOK, `"total":`+total)
		c.want(http.MethodPost, "/Medication"+kind+"/_search", form, http.StatusUnsupportedMediaType, formType)
		c.header = http.Header{"Content-Type": {formType + "; charset=UTF-8"}}
		c.want(http.MethodPost, "/Medication"+kind+"/_search?_count=5", form, http.StatusOK, `"total":`+total)
	}
	for _, search := range []string{"Request?intent=wish", "Dispense?intent=order", "Request?patient=https://a/fhir/h2/Patient/p1", "Dispense?prescription=https://a/fhir/h2/MedicationRequest/o.-1"} {
		c.want(http.MethodGet, "/Medication"+search, "", http.StatusBadRequest, "")
	}
}

func TestAUUIDNamesOneOrderInEveryInteraction(t *testing.T) {
	const id = "5b0f6d0e-3c52-4c1e-9d55-0a6e2f7c1b44"
	const token = uriSystem + "|" + uuidPrefix + id
	for path, body := range map[string]string{"/" + id: stopping(token), "?identifier=" + token: bareStop} {
		c := keyedCell(t, "")
		c.waits, c.header = true, http.Header{"If-None-Exist": {"identifier=" + token}}
		c.wantCreate(placing(token), http.StatusAccepted, `"id":"`+id+`"`)
		c.want(http.MethodGet, "/MedicationRequest?identifier="+token, "", http.StatusOK, `"value":"`+uuidPrefix+id+`"`)
		c.want(http.MethodPut, "/MedicationRequest"+path, body, http.StatusOK, "")
		c.Want(id, "failed cancelled")
	}
	c := keyedCell(t, "")
	c.wantCreate(stopping(token), http.StatusOK, "no_order")
	c.wantCreate(adding(active, `"basedOn":[{"identifier":{"system":"`+uriSystem+`","value":"`+uuidPrefix+id+`"}}]`).body(), http.StatusFailedDependency, "cancelled")
	c.wantCreate(placing(uriSystem+"|"+uuidPrefix+"o1"), http.StatusUnprocessableEntity, "identifier")
}

func TestAVersionedReferenceIsToTheSamePatientAndCabinet(t *testing.T) {
	c := keyedCell(t, "")
	c.wantCreate(strings.NewReplacer("/p1", "/p1/_history/2", "/c1", "/c1/_history/7").Replace(good), http.StatusCreated, "completed")
	c.wantCreate(good, http.StatusOK, "completed")
}

func TestABodyMayBeZippedWithinItsLimit(t *testing.T) {
	zip := func(text string) string {
		var zipped bytes.Buffer
		writer := gzip.NewWriter(&zipped)
		_, _ = writer.Write([]byte(text)) // A buffer takes all.
		writer.Close()
		return zipped.String()
	}
	c := keyedCell(t, "")
	c.header = http.Header{"Content-Encoding": {"gzip"}}
	c.wantCreate(zip(good+strings.Repeat(" ", 64<<10)), http.StatusRequestEntityTooLarge, "")
	c.wantCreate(good, http.StatusUnsupportedMediaType, "Content-Encoding")
	c.wantCreate(strings.TrimRight(zip(good), "\x00"), http.StatusUnsupportedMediaType, "Content-Encoding")
	c.wantCreate(zip(good), http.StatusCreated, "completed")
	c.header = http.Header{"Content-Encoding": {"br"}}
	c.wantCreate(zip(good), http.StatusUnsupportedMediaType, "Content-Encoding")
}
