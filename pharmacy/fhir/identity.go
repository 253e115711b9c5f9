package fhir

import (
	"cmp"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// filler matches the code FILL of HL7's table 0203, and its names.
var filler = regexp.MustCompile(`(?i)^\s*fill(er\b.*)?\s*$`)

func isPlacers(identifier r4.Identifier) bool { return hasCode(identifier.Type, intake.Placer) }

func isFillers(identifier r4.Identifier) bool {
	return slices.ContainsFunc(wordings(identifier.Type), filler.MatchString)
}

func originOf(own r4.Identifier) pharmacy.Origin {
	return pharmacy.Origin{Door: doorName, Namespace: text(own.System), Assigner: assignerOf(own.Assigner)}
}

// organization matches a reference, with its server if it has one, and with or without a version.
var organization = regexp.MustCompile(`^(.*/)?Organization/([^/]+)`)

// assignerNames returns the surest first. Two servers may each have an Organization/1, and a display may be reworded.
func assignerNames(by *r4.Reference) (names []pharmacy.Name) {
	if by == nil {
		return nil
	}
	add := func(kind, value string) {
		if value != "" {
			names = append(names, pharmacy.Name{Kind: kind, Value: intake.Digest(value)})
		}
	}
	identifier := cmp.Or(by.Identifier, &r4.Identifier{})
	if system := text(identifier.System); system != "" {
		add(intake.Digest(system), text(identifier.Value))
	}
	if found := organization.FindStringSubmatch(text(by.Reference)); found != nil {
		if server := found[1]; server != "" {
			add("url", found[0])
		}
		add("reference", found[2])
	} else if !strings.HasPrefix(text(by.Reference), "#") { // Any sender may have a contained #org.
		add("reference", text(by.Reference))
	}
	if text(identifier.System) == "" {
		add("identifier", text(identifier.Value))
	}
	add("display", strings.ToLower(strings.Join(strings.Fields(text(by.Display)), " ")))
	if strings.HasPrefix(text(by.Reference), "#") {
		add("contained", text(by.Reference))
	}
	return names
}

// assignerOf is what two cancellations are compared by. It gives a line to all the assigner's names together. Its reference and its
// identifier also have a line each, since either tells who it is, however its display is worded.
func assignerOf(by *r4.Reference) string {
	if by == nil {
		return ""
	}
	var names []string
	for _, name := range namesOf(by) {
		if name != "" {
			names = append(names, intake.Digest(name))
		}
	}
	lines := []string{strings.Join(names, "^")}
	if address, _, _ := strings.Cut(text(by.Reference), "#"); address != "" { // Any sender may have a contained #org.
		lines = append(lines, intake.Digest("reference", text(by.Reference)))
	}
	if by.Identifier != nil && text(by.Identifier.Value) != "" {
		lines = append(lines, intake.Digest("identifier", token(by.Identifier)))
	}
	return strings.Join(lines, "\n")
}

// identity returns a new order's id, and all else that says which order it is.
func (t *translation) identity() (id string, origin pharmacy.Origin, names pharmacy.Names) {
	own, others, found := t.keys.present.split(t.Identifier)
	if !found {
		own, others, found = t.keys.splitAsBefore(t.Identifier)
		t.RefuseIfNew(identifierPath, t.keys.present.requirement())
	} else if t.keys.present.differsFromHL7(t.Identifier) {
		t.RefuseIfNew(identifierPath, unlikeHL7)
	}
	if !found {
		return "", origin, ""
	}
	id, origin = text(own.Value), originOf(own)
	if t.name(id, identifierPath+".value") && resourceID(id) != plainID(id) {
		t.Malformed(identifierPath+".value", `must not hold ".-", and must fit 64 characters with each _ counted twice`)
	}
	origin.Occurrence = t.Occurrence(t.otherNumbers(own, others))
	if t.Kind() != intake.Prescription {
		names = names.WithNumbers(t.keys.present.allNumbers(id, t.Identifier))
	}
	if names = names.WithAssigner(assignerNames(own.Assigner)).WithPatient(t.PatientAliases); t.Kind() != intake.PlainDose {
		return id, origin, names // Its prescription's status stops it.
	}
	return id, origin, names.WithCourses(id, t.courses())
}

// requestReference matches one that is relative or absolute, and with or without a version.
var requestReference = regexp.MustCompile(`(?:^|/)MedicationRequest/([^/]+)`)

// courses returns each name that a cancellation could give to what the request is based on. A reference may be to the sender's own server.
func (t *translation) courses() (courses []pharmacy.Name) {
	for _, parent := range t.BasedOn {
		if given := identifierOf(parent); given != nil {
			courses = append(courses, pharmacy.Name{Value: idIn(text(given.Value)), Namespace: text(given.System)})
			if !t.keys.present.fits(*given, []r4.Identifier{*given}) {
				courses = append(courses, pharmacy.Name{Value: otherIdentifier(*given)})
			}
		}
		if found := requestReference.FindStringSubmatch(text(parent.Reference)); found != nil {
			courses = append(courses, pharmacy.Name{Value: orderID(found[1])}, pharmacy.Name{Value: otherResource(found[1])})
		}
	}
	if len(courses) > pharmacy.MaxCourses {
		t.RefuseIfNew(root+".basedOn", fmt.Sprintf("may have %d references and identifiers", pharmacy.MaxCourses/2))
	}
	return courses
}

// conditionalReference matches one that a transaction has left unresolved.
var conditionalReference = regexp.MustCompile(`MedicationRequest\?identifier=(?:(.*)(?:\||%7[Cc]))?(.+)`)

func identifierOf(parent r4.Reference) *r4.Identifier {
	if found := conditionalReference.FindStringSubmatch(text(parent.Reference)); found != nil {
		system, _ := url.PathUnescape(found[1]) // One that is garbled is left out.
		return &r4.Identifier{System: &system, Value: &found[2]}
	}
	return parent.Identifier
}

func otherIdentifier(identifier r4.Identifier) string {
	return pharmacy.OtherName("identifier", text(identifier.System)+"|"+text(identifier.Value))
}

func otherResource(id string) string { return pharmacy.OtherName("resource", id) }

func (t *translation) otherNumbers(own r4.Identifier, others []r4.Identifier) (numbers []string) {
	for _, other := range others {
		numbers = append(numbers, "identifier "+token(&other))
	}
	if by := own.Assigner; by != nil && own.System == nil { // Nothing else says whose number it is.
		numbers = append(numbers, "assigner "+text(by.Reference)+" "+token(by.Identifier)+" "+text(by.Display))
	}
	if t.GroupIdentifier != nil {
		numbers = append(numbers, "group "+token(t.GroupIdentifier))
	}
	for _, parent := range t.BasedOn {
		numbers = append(numbers, "parent "+text(parent.Reference)+" "+token(parent.Identifier))
	}
	return numbers
}
