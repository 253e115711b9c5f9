package hl7

import (
	"regexp"
	"strconv"
	"strings"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// These are the shapes of the fields that are honoured. A part is named 4 for the fourth
// component, and 4.2 for that component's second subcomponent.
var (
	// plain is one value. A field has this shape unless its rule gives it another.
	plain = shapeOf("1", "")
	// whole is for a reader that takes every part, as wordings and er7.Value.Texts do.
	whole = shapeOf("*", "")

	facility    = shapeOf("1", "[23]")
	messageType = shapeOf("[12]", "3")
	processing  = shapeOf("[12]", "")
	version     = shapeOf("1", "[23] [23].*")
	patientID   = shapeOf("[145] 4.2", "[23679] 10 4.3 [69].* 10.*")
	location    = shapeOf("1", "[2-9] 1[01] 4.* 1[01].*")
	drugCode    = shapeOf("[1346] 1[02]", "[2578] 11 [25].* 11.*")
	quantity    = shapeOf("[12] 2.*", "")
	pattern     = shapeOf("[1-3] 1.*", "")
)

// A shape remembers which of the usual parts it lists, by component and subcomponent.
type shape struct {
	intake.Shape
	lists [16][8]bool
}

func shapeOf(read, harmless string) *shape {
	shape := &shape{Shape: intake.Shape{Read: read, Harmless: harmless}}
	for c := range shape.lists {
		for s := range shape.lists[c] {
			shape.lists[c][s] = shape.Lists(partName(c, s))
		}
	}
	return shape
}

func partName(component, subcomponent int) string {
	return strings.TrimSuffix(strconv.Itoa(component)+"."+strconv.Itoa(subcomponent), ".1")
}

// checkParts holds each text in a field against the field's shape.
func (r *reading) checkParts(f field, shape *shape) {
	if shape == whole {
		return
	}
	for c, component := range f.Parts() {
		for s, subcomponent := range component.Parts() {
			if c >= len(shape.lists) || s >= len(shape.lists[c]) || !shape.lists[c][s] {
				r.Part(f.where, shape.Shape, partName(c, s), subcomponent.String())
			}
		}
	}
}

// codeSystem matches the names of the code systems that we know, HL7's and local ones among them.
var codeSystem = regexp.MustCompile(`(?i)^(HL7\d{4}|99\w+|L|LOCAL|UCUM|ISO\+?|ANS\+?|NCI|NCIT|SCT|SNM|SNOMED-?CT)$`)

// wordings returns all that a coded value says: its codes, their names, its original text
// and whatever else it has. It leaves out only a known code system that follows a code.
func wordings(value er7.Value) []string {
	texts := make([]string, 0, 2) // Most have a code and its name.
	for number, part := range value.Parts() {
		text := part.Join(" & ")
		isSystem := (number == 3 || number == 6 || number == 12) && (value.Part(number-2).String() != "" || value.Part(number-1).String() != "")
		if !isSystem || !codeSystem.MatchString(text) {
			texts = append(texts, text)
		}
	}
	return texts
}
