package fhir

import (
	"regexp"
	"slices"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/pharmacy/intake"
)

// endedStays has the statuses of an Encounter that is over, or never was.
var endedStays = []string{"finished", "cancelled", "entered-in-error"}

// goingOn has those of one that is still to come, or has not ended.
var goingOn = []string{"planned", "arrived", "triaged", "in-progress", "onleave", "unknown"}

// encounterReference matches one that is relative or absolute, and with or without a version.
var encounterReference = regexp.MustCompile(`(?:^|/)Encounter/([^/]+)`)

// visit returns "" unless the request gives its Encounter a name that the Encounter's own message can have. It may give two.
func (t *translation) visit() (name, alias string) {
	named := t.sent.get("encounter")
	reference := named.get("reference").text()
	for _, resource := range t.sent.get("contained").items() {
		if "#"+resource.get("id").text() == reference && !named.get("identifier").exists() {
			named = resource
		}
	}
	if given := identifiersIn(named); len(given) > 0 {
		name = intake.VisitNamed(idIn(text(given[0].Value)))
	}
	if found := encounterReference.FindStringSubmatch(reference); found != nil {
		return intake.VisitNamed(found[1]), name
	}
	return name, ""
}

// encounterFor returns what visit would read as the same.
func encounterFor(visit string) *r4.Reference {
	switch {
	case visit == "":
		return nil
	case isValidID(visit):
		return &r4.Reference{Reference: new("Encounter/" + visit)}
	}
	return &r4.Reference{Identifier: &r4.Identifier{Value: &visit}}
}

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
