package hl7

import (
	"slices"
	"strings"

	"larchfield.example/unidose/pharmacy/intake"
)

// A courseRule takes the place of a field's usual one, in a prescription.
type courseRule struct {
	// segment is TQ for a component of that type.
	segment string
	rule
	// ofDoses says that it does so in a dose under a prescription too.
	ofDoses bool
}

const (
	isASchedule     = "Must mean a single dose, or be in the vocabulary's `schedules`."
	isPRN           = "PRN lets no dose come early. Any other is as usual."
	isTheNeed       = "Makes it PRN. Must be a harmless text, unless the site ignores notes."
	needsAFrequency = "Needs a frequency, unless there is one dose."
	isMaxDoses      = "`max_doses`."
	isTheMost       = "The most for one dose."
)

// courseRules are declared by init, as kinds are. docs/integration/hl7-fields.md is generated from them too.
var courseRules []courseRule

func init() {
	courseRules = []courseRule{
		{"PID", honoured(18, "account number", "The `visit`, for want of PV1-19.", nil).of(whole).repeating(), false},
		{"PV1", honoured(19, "visit number", "The `visit`.", nil).of(whole).repeating(), false},
		{"ORC", honoured(5, "order status", "HD holds the prescription. Any other is as usual.", (*reading).statusOfCourse), false},
		{"TQ1", honoured(3, "repeat pattern", isASchedule, (*reading).repeatPattern).of(pattern), true},
		{"TQ1", honoured(4, "explicit time", needsAFrequency, (*reading).timesOfDay).of(whole).repeating(), false},
		{"TQ1", honoured(6, "service duration", "Ends it so long after its start, in s, min, h, d or wk.", (*reading).serviceDuration).of(quantity), false},
		{"TQ1", honoured(9, "priority", isPRN, (*reading).priorityOfCourse).of(whole).repeating(), true},
		{"TQ1", honoured(10, "condition", isTheNeed, (*reading).need).of(whole), true},
		{"TQ1", honoured(14, "total occurrences", isMaxDoses, (*reading).maxDoses), false},
		{"RXO", honoured(2, "requested give amount", "The dose, or the least of a range. RXE-3 overrules it.", unlessEncoded(3, leastDose(4))), false},
		{"RXO", honoured(3, "maximum give amount", isTheMost+" RXE-3 overrules it.", unlessEncoded(3, dose(4))), false},
		{"RXE", honoured(3, "give amount", "The dose, or the least of a range.", leastDose(5)), false},
		{"RXE", honoured(4, "maximum give amount", isTheMost, dose(5)), false},
		{"TQ", honoured(2, "interval", isASchedule+" Its explicit times are as TQ1-4.", (*reading).intervalOfCourse).of(shapeOf("1", "2")), true},
		{"TQ", honoured(3, "duration", "Xn is `max_doses`. Sn, Mn, Hn, Dn and Wn end it so long after its start. INDEF says nothing.", (*reading).durationOfCourse), false},
		{"TQ", honoured(6, "priority", isPRN, (*reading).priorityOfCourse).of(whole), true},
		{"TQ", honoured(7, "condition", isTheNeed, (*reading).need).of(whole), true},
		{"TQ", honoured(12, "total occurrences", isMaxDoses, (*reading).maxDoses), false},
	}
}

// ruleFor returns the rule that holds for what is being read.
func (r *reading) ruleFor(segment string, number int, usual *rule) *rule {
	if r.Kind() == intake.PlainDose {
		return usual
	}
	for i := range courseRules {
		if x := &courseRules[i]; x.first == number && x.segment == segment && (x.ofDoses || r.Kind() == intake.Prescription) {
			return &x.rule
		}
	}
	return usual
}

func (r *reading) statusOfCourse(f field) {
	if f.String() != "HD" {
		r.status(f)
	}
}

var asNeeded = []string{"PRN", "AS NEEDED"}

func (r *reading) priorityOfCourse(f field) {
	if slices.Contains(asNeeded, strings.ToUpper(f.String())) {
		r.AsNeeded()
		r.OneOf(f.where, asNeeded, wordings(f.Value)...)
	} else {
		r.OneOf(f.where, priorities, wordings(f.Value)...)
	}
}

func (r *reading) need(f field) {
	r.AsNeeded()
	r.Note(f.where, wordings(f.Value)...)
}

func (r *reading) timesOfDay(f field) { r.AtTimesOfDay(f.where) }

func (r *reading) intervalOfCourse(f field) {
	if !f.Part(2).Empty() {
		r.timesOfDay(f)
	}
	r.interval(f)
}

func (r *reading) maxDoses(f field) { r.MaxDoses(f.where, f.String()) }

func (r *reading) serviceDuration(f field) {
	r.Lasts(intake.Amount{Value: f.String(), Units: wordings(f.Part(2)), Where: f.where, UnitWhere: f.where})
}

// durationUnits has the letters of a TQ's duration.
var durationUnits = map[string]string{"S": "s", "M": "min", "H": "h", "D": "d", "W": "wk"}

func (r *reading) durationOfCourse(f field) {
	text := strings.ToUpper(f.String())
	count := strings.TrimLeft(text, "XSMHDW")
	switch letter := strings.TrimSuffix(text, count); {
	case text == "INDEF":
	case letter == "X":
		r.MaxDoses(f.where, count)
	default:
		r.Lasts(intake.Amount{Value: count, Units: []string{durationUnits[letter]}, Where: f.where, UnitWhere: f.where})
	}
}

// leastDose reads a minimum give amount, which is the dose unless a maximum follows it.
func leastDose(unit int) reader {
	return func(r *reading, f field) {
		if f.sibling(f.number + 1).Empty() {
			r.Dose(amount(f, f.sibling(unit)))
		} else {
			r.LeastDose(amount(f, f.sibling(unit)))
		}
	}
}

// giveFields has, for each segment, its maximum and its minimum give amount, and their unit.
var giveFields = []giveField{{"RXE", 4, 3, 5}, {"RXO", 3, 2, 4}}

type giveField struct {
	segment           string
	most, least, unit int
}

// readMostGiven takes a prescription's quantity from its give amount, in the segment that has its drug.
func (r *reading) readMostGiven() {
	in := r.found[ownDrug].sibling
	for _, at := range giveFields {
		if r.found[ownDrug].where == "" || at.segment != r.found[ownDrug].segment.Name() {
			continue
		}
		for _, number := range []int{at.most, at.least} {
			if !in(number).Empty() {
				r.order.Quantity = r.QuantityFor(amount(in(number), in(at.unit)))
				return
			}
		}
	}
	r.Malformed(r.site.sources[ownQuantity].name, "is required, for want of a give amount")
}
