package fhir

import (
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy"
)

func TestAnOrderWithAnIncidentIsNotSaidToHaveReleasedNothing(t *testing.T) {
	for incidents, want := range []string{"no dose was or will be released", pharmacy.Caution} {
		err := notDispensed(424, 0, &pharmacy.Record{State: pharmacy.Failed, Reason: "deadline", Incidents: incidents})
		if !strings.Contains(err.Error(), want) {
			t.Errorf("with %d incidents it says %q", incidents, err)
		}
	}
}
