package fhir

import (
	"slices"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"
)

// endedStays has the statuses of an Encounter that is over, or never was.
var endedStays = []string{"finished", "cancelled", "entered-in-error"}

// readEncounter is for the order's own, if that is contained. Any other may be an earlier stay.
func (t *translation) readEncounter() {
	if t.Encounter == nil {
		return
	}
	for i, resource := range t.sent.get("contained").items() {
		c, where := t.Contained[i], indexed(root+".contained", i)
		if "#"+c.ID != text(t.Encounter.Reference) {
			continue
		}
		if slices.Contains(endedStays, c.Status) {
			t.Refuse(where+".status", "says that the patient has left")
		}
		if end := resource.get("period").get("end"); end.exists() {
			t.readPeriod(&r4.Period{End: new(end.text())}, where+".period", t.ValidFrom, t.ValidUntil, 0)
		}
	}
}
