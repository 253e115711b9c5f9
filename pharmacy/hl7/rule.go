package hl7

import (
	"strings"

	"larchfield.example/unidose/pharmacy/intake"
)

// segmentRules is what is done with one kind of segment.
type segmentRules struct {
	name, title string
	// treatment is Honoured for a segment that is judged by its fields.
	treatment intake.Treatment
	why       string
	fields    rules
	// once says that two in one order would leave it unclear which is meant.
	once bool
}

func fieldByField(name, title string, fields ...rule) segmentRules {
	return segmentRules{name: name, title: title, treatment: intake.Honoured, fields: fields}
}

func refusedSegment(name, title, why string) segmentRules {
	return segmentRules{name: name, title: title, treatment: intake.Refused, why: why}
}

func harmlessSegment(name, title string) segmentRules {
	return segmentRules{name: name, title: title, treatment: intake.Harmless}
}

func (s segmentRules) atMostOnce() segmentRules {
	s.once = true
	return s
}

// A rule is what is done with a run of fields that are not empty.
type rule struct {
	first, last int
	name        string
	treatment   intake.Treatment
	// explanation is how it is honoured, or why it is refused.
	explanation string
	// read honours each repetition. It is nil for a field that is read elsewhere.
	read reader
	// shape lists the parts that an honoured field may have, and repeats lets it be repeated.
	shape   *shape
	repeats bool
}

func (x rule) of(shape *shape) rule {
	x.shape = shape
	return x
}

func (x rule) repeating() rule {
	x.repeats = true
	return x
}

type reader func(*reading, field)

type rules []rule

var notListed = rule{treatment: intake.Refused, explanation: intake.NotListed}

func (all rules) of(number int) *rule {
	for i := range all {
		if all[i].first <= number && number <= all[i].last {
			return &all[i]
		}
	}
	return &notListed
}

// apply judges one field.
func (x *rule) apply(r *reading, f field) {
	switch {
	case x.treatment == intake.Refused:
		r.Refuse(f.where, x.explanation)
	case x.treatment == intake.Harmless:
	case f.repeated && !x.repeats:
		r.Malformed(f.where, "must not be repeated")
	default:
		if r.checkParts(f, x.shape); x.read != nil {
			x.read(r, f)
		}
	}
}

func harmless(first, last int, name string) rule {
	return rule{first: first, last: last, name: name, treatment: intake.Harmless}
}

func refused(first, last int, name, why string) rule {
	return rule{first: first, last: last, name: name, treatment: intake.Refused, explanation: why}
}

func honoured(number int, name, how string, read reader) rule {
	return rule{first: number, last: number, name: name, treatment: intake.Honoured, explanation: how, read: read, shape: plain}
}

// oneOf is for a field of which only some values leave the order one dose, now.
func oneOf(number int, name string, allowed ...string) rule {
	return honoured(number, name, "Must be "+strings.Join(allowed, " or ")+".", func(r *reading, f field) {
		r.OneOf(f.where, allowed, wordings(f.Value)...)
	}).of(whole)
}

func otherNumber(number int, name string) rule {
	return honoured(number, name, tellsDosesApart+".", (*reading).number).of(whole).repeating()
}

func instruction(number int, name string) rule {
	return honoured(number, name, "Must be a harmless text, unless the site ignores instructions.", func(r *reading, f field) {
		r.Instruction(f.where, wordings(f.Value)...)
	}).of(whole).repeating()
}

func note(number int, name string) rule {
	return honoured(number, name, "Must be a harmless text, unless the site ignores notes.", func(r *reading, f field) {
		r.Note(f.where, wordings(f.Value)...)
	}).of(whole).repeating()
}

const isTheCabinet = "Must be the order's cabinet, or a ward that it serves."

func deliverTo(number int, name string) rule {
	return honoured(number, name, isTheCabinet, (*reading).sameLocation).of(location)
}

func dispensingPharmacy(number int) rule {
	return honoured(number, "dispensing pharmacy", isTheCabinet, (*reading).sameCabinet).of(facility)
}
