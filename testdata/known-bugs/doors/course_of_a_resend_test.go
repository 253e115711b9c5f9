// Copy to: pharmacy/fhir

package fhir

import (
	"net/http"
	"testing"
)

func TestACourseStopsADoseThatOnlyItsResendNamedItIn(t *testing.T) {
	c := keyedCell(t, "")
	c.waits = true
	c.Offer(goodOrder)
	c.wantCreate(adding(active, `"basedOn":[{"reference":"MedicationRequest/rx"}]`).body(), http.StatusAccepted, "")
	c.wantCreate(stopping("urn:rx|rx"), http.StatusOK, "stopped")
	c.Want("o_1", "failed cancelled")
}
