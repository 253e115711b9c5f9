package hl7

import (
	"slices"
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
}

type reader func(*reading, field)

type rules []rule

// apply judges one field.
func (all rules) apply(r *reading, f field) {
	i := slices.IndexFunc(all, func(x rule) bool { return x.first <= f.number && f.number <= x.last })
	switch {
	case i < 0:
		r.Refuse(f.where, intake.NotListed)
	case all[i].treatment == intake.Refused:
		r.Refuse(f.where, all[i].explanation)
	case all[i].read != nil:
		all[i].read(r, f)
	}
}

func harmless(first, last int, name string) rule {
	return rule{first: first, last: last, name: name, treatment: intake.Harmless}
}

func refused(first, last int, name, why string) rule {
	return rule{first: first, last: last, name: name, treatment: intake.Refused, explanation: why}
}

func honoured(number int, name, how string, read reader) rule {
	return rule{number, number, name, intake.Honoured, how, read}
}

// oneOf is for a field of which only some values leave the order one dose, now.
func oneOf(number int, name string, allowed ...string) rule {
	list := strings.Join(allowed, " or ")
	return honoured(number, name, "Must be "+list+".", func(r *reading, f field) {
		if !slices.Contains(allowed, strings.ToUpper(f.String())) {
			r.Refuse(f.where, "("+name+") must be empty or "+list)
		}
	})
}

func otherNumber(number int, name string) rule {
	return honoured(number, name, tellsDosesApart+".", (*reading).number)
}

func instruction(number int, name string) rule {
	return honoured(number, name, "Must be made of harmless phrases, unless the site ignores instructions.", (*reading).instruction)
}

func deliverTo(number int, name string) rule {
	return honoured(number, name, "Must be the order's cabinet, or a ward that it serves.", (*reading).sameCabinet)
}
