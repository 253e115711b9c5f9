package fhir

import (
	"net/http"
	"testing"
)

func TestACourseStopsADoseThatOnlyItsResendNamedItIn(t *testing.T) {
	resend := adding(active, `"basedOn":[{"reference":"MedicationRequest/rx"}]`).body()
	waiting := func() *cell {
		c := keyedCell(t, "")
		c.waits = true
		c.Offer(goodOrder)
		return c
	}
	c := waiting()
	c.wantCreate(resend, http.StatusAccepted, "")
	c.wantCreate(stopping("urn:rx|rx"), http.StatusOK, "stopped")
	c.Want("o_1", "failed cancelled")

	c = waiting()
	c.wantCreate(stopping("urn:rx|rx"), http.StatusOK, "stopped")
	c.wantCreate(resend, http.StatusFailedDependency, "")
	c.Want("o_1", "failed cancelled")
}
