package fhir

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

const mustNameTheOrder = "must name the order by its placer's number, so that a resend is known: give one that is not of type FILL, or one of type PLAC among several"

// filler matches the code FILL of HL7's table 0203, and its names.
var filler = regexp.MustCompile(`(?i)^\s*fill(er\b.*)?\s*$`)

func isPlacers(identifier r4.Identifier) bool { return hasCode(identifier.Type, "PLAC") }

// splitIdentifiers returns those that could be the order's id, and the rest. It never
// chooses by place in the list, which a resend may shuffle.
func splitIdentifiers(all []r4.Identifier) (own, others []r4.Identifier) {
	isOwn := isPlacers
	if !slices.ContainsFunc(all, isPlacers) {
		isOwn = func(identifier r4.Identifier) bool {
			return !slices.ContainsFunc(wordings(identifier.Type), filler.MatchString)
		}
	}
	for _, identifier := range all {
		if isOwn(identifier) {
			own = append(own, identifier)
		} else {
			others = append(others, identifier)
		}
	}
	return own, others
}

func originOf(own r4.Identifier) pharmacy.Origin {
	return pharmacy.Origin{Door: doorName, Namespace: text(own.System), Assigner: assignerOf(own.Assigner)}
}

// assignerOf gives a line to all the assigner's names together. Its reference and its identifier
// also have a line each, since either tells who it is, however its display is worded.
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

// identity returns a new order's id, and the other ids that an earlier sending of it may have had.
func (t *translation) identity() (id string, origin pharmacy.Origin, aliases []pharmacy.Alias) {
	own, others := splitIdentifiers(t.Identifier)
	switch {
	case len(own) == 0 && len(others) == 1: // Earlier builds took a filler's number for the id.
		own, others = others, nil
		t.RefuseIfNew(identifierPath, mustNameTheOrder)
	case len(own) != 1:
		t.Malformed(identifierPath, mustNameTheOrder)
		return "", origin, nil
	case len(others) > 0 && !isPlacers(own[0]): // It is named all the same, so that its sender learns if the id has a record.
		t.Malformed(identifierPath, mustNameTheOrder)
	}
	id, origin = text(own[0].Value), originOf(own[0])
	if t.name(id, identifierPath+".value") && orderID(resourceID(id)) != id {
		t.Malformed(identifierPath+".value", `must not hold ".-", and must fit 64 characters with each _ counted twice`)
	}
	origin.Occurrence = t.Occurrence(t.otherNumbers(own[0], others))
	if len(others) > pharmacy.MaxAliases {
		t.RefuseIfNew(identifierPath, fmt.Sprintf("may have %d numbers besides the order's id", pharmacy.MaxAliases))
	}
	for _, other := range others {
		aliases = append(aliases, pharmacy.Alias{OrderID: text(other.Value), Namespace: text(other.System)})
	}
	return id, origin, aliases
}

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
