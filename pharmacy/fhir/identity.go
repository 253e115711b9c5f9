package fhir

import (
	"cmp"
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

func isFillers(identifier r4.Identifier) bool {
	return slices.ContainsFunc(wordings(identifier.Type), filler.MatchString)
}

// splitIdentifiers returns those that could be the order's id, and the rest. It never
// chooses by place in the list, which a resend may shuffle.
func splitIdentifiers(all []r4.Identifier) (own, others []r4.Identifier) {
	isOwn := isPlacers
	if !slices.ContainsFunc(all, isPlacers) {
		isOwn = func(identifier r4.Identifier) bool { return !isFillers(identifier) }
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

// orderNames is given the identifier that is the id, and all that the resource has.
func orderNames(own r4.Identifier, all []r4.Identifier) pharmacy.Names {
	numbers := []pharmacy.Name{numberOf(own)}
	for _, identifier := range all {
		if number := numberOf(identifier); number.Value != text(own.Value) {
			numbers = append(numbers, number)
		}
	}
	return pharmacy.NamesOf(numbers, assignerNames(own.Assigner))
}

func numberOf(identifier r4.Identifier) pharmacy.Name {
	number := pharmacy.Name{Value: text(identifier.Value), Namespace: text(identifier.System)}
	switch {
	case isPlacers(identifier):
		number.Kind = "PLAC"
	case isFillers(identifier):
		number.Kind = "FILL"
	}
	return number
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

// assignerOf is what a cell below library 2 compares. It gives a line to all the assigner's names together. Its reference and its identifier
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

// identity returns a new order's id, and all else that says which order it is.
func (t *translation) identity() (id string, origin pharmacy.Origin, names pharmacy.Names) {
	own, others := splitIdentifiers(t.Identifier)
	switch {
	case len(own) == 0 && len(others) == 1: // Earlier builds took a filler's number for the id.
		own, others = others, nil
		t.RefuseIfNew(identifierPath, mustNameTheOrder)
	case len(own) != 1:
		t.Malformed(identifierPath, mustNameTheOrder)
		return "", origin, ""
	case len(others) > 0 && !isPlacers(own[0]): // It is named all the same, so that its sender learns if the id has a record.
		t.Malformed(identifierPath, mustNameTheOrder)
	}
	id, origin = text(own[0].Value), originOf(own[0])
	if t.name(id, identifierPath+".value") && resourceID(id) != plainID(id) {
		t.Malformed(identifierPath+".value", `must not hold ".-", and must fit 64 characters with each _ counted twice`)
	}
	origin.Occurrence = t.Occurrence(t.otherNumbers(own[0], others))
	if len(others) > pharmacy.MaxAliases {
		t.RefuseIfNew(identifierPath, fmt.Sprintf("may have %d numbers besides the order's id", pharmacy.MaxAliases))
	}
	return id, origin, orderNames(own[0], t.Identifier)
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
