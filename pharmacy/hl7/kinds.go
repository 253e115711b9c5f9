package hl7

import (
	"strconv"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// A segmentKind is an entry of the allow-list, made quick to look things up in.
type segmentKind struct {
	segmentRules
	// names and byNumber have those of each field that is listed.
	names    []string
	byNumber []*rule
}

var (
	kinds       = map[string]*segmentKind{}
	unknownKind = &segmentKind{segmentRules: refusedSegment("", "", intake.NotListed)}
)

// The list's readers use kinds, so that can't be declared with its value.
func init() {
	for _, listed := range segments {
		kind := &segmentKind{segmentRules: listed}
		for _, x := range listed.fields {
			for number := len(kind.names); number <= x.last; number++ {
				kind.names, kind.byNumber = append(kind.names, nameOf(listed.name, number)), append(kind.byNumber, listed.fields.of(number))
			}
		}
		kinds[listed.name] = kind
	}
}

func kindOf(name string) *segmentKind {
	if kind := kinds[name]; kind != nil {
		return kind
	}
	return unknownKind
}

func nameOf(segment string, number int) string { return segment + "-" + strconv.Itoa(number) }

func (k *segmentKind) nameOf(segment er7.Segment, number int) string {
	if number < len(k.names) {
		return k.names[number]
	}
	return nameOf(segment.Name(), number)
}

func (k *segmentKind) ruleOf(number int) *rule {
	if number < len(k.byNumber) {
		return k.byNumber[number]
	}
	return &notListed
}
