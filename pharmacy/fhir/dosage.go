package fhir

import (
	"cmp"
	"time"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// readStrength takes the strength of the contained Medication's one ingredient.
func (t *translation) readStrength() {
	for i, c := range t.Contained {
		if c.ResourceType != "Medication" || len(c.Ingredient) != 1 {
			continue
		}
		ingredient, where := c.Ingredient[0], indexed(root+".contained", i)+".ingredient[0].strength"
		if ratio := ingredient.Strength; ratio != nil && ratio.Numerator != nil && (ingredient.IsActive == nil || *ingredient.IsActive) {
			per := t.amount(*cmp.Or(ratio.Denominator, &r4.Quantity{}), where+".denominator")
			t.Strength(t.amount(*ratio.Numerator, where+".numerator"), per)
			t.Beside(intake.Amount{Units: per.Units, UnitWhere: per.UnitWhere})
		}
	}
}

// readDosage takes a dosage that means one dose, of the quantity to release.
func (t *translation) readDosage() {
	if len(t.DosageInstruction) > 1 {
		t.Refuse(root+".dosageInstruction", "is given more than once, and an order is one dose")
	}
	if len(t.DosageInstruction) != 1 {
		return
	}
	dosage, where := t.DosageInstruction[0], root+".dosageInstruction[0]"
	t.Instruction(where+".text", text(dosage.Text))
	t.Instruction(where+".patientInstruction", text(dosage.PatientInstruction))
	for i, instruction := range dosage.AdditionalInstruction {
		t.Instruction(indexed(where+".additionalInstruction", i), wordings(&instruction)...)
	}
	if isNeeded := isTrue(dosage.AsNeededBoolean) || dosage.AsNeededCodeableConcept != nil; isNeeded && t.Kind() != intake.PlainDose {
		t.AsNeeded()
	} else if isTrue(dosage.AsNeededBoolean) {
		t.Refuse(where+".asNeededBoolean", asNeeded)
	}
	for i, dose := range dosage.DoseAndRate {
		if dose.DoseQuantity != nil {
			t.Dose(t.amount(*dose.DoseQuantity, indexed(where+".doseAndRate", i)+".doseQuantity"))
		}
		if dose.DoseRange != nil && t.isPrescription() {
			t.readRange(*dose.DoseRange, indexed(where+".doseAndRate", i)+".doseRange")
		}
	}
	if dosage.Timing != nil {
		t.readTiming(*dosage.Timing, where+".timing")
	}
}

func (t *translation) readTiming(timing r4.Timing, where string) {
	switch len(timing.Event) {
	case 0:
	case 1:
		if t.Once(); t.isPrescription() {
			t.Frequency(where+".event", "once")
		}
		t.readPeriod(&r4.Period{Start: &timing.Event[0]}, where+".event", t.Start, t.End, intake.MaxLateness)
	default:
		t.Refuse(where+".event", aCourse)
	}
	if timing.Code != nil {
		t.Frequency(where+".code", wordings(timing.Code)...)
	}
	if timing.Repeat != nil && t.isPrescription() {
		t.readRecurrence(*timing.Repeat, where+".repeat")
	} else if timing.Repeat != nil {
		t.readRepeat(*timing.Repeat, where+".repeat")
	}
}

func (t *translation) readRepeat(repeat r4.TimingRepeat, where string) {
	switch {
	case repeat.Count != nil && *repeat.Count != 1:
		t.Refuse(where+".count", aCourse)
	case repeat.Frequency != nil && *repeat.Frequency != 1:
		t.Refuse(where+".frequency", aCourse)
	case repeat.Count != nil:
		t.Once()
	case repeat.Period != nil || repeat.PeriodUnit != nil:
		t.Refuse(where+".period", aCourse)
	}
	t.readPeriod(repeat.BoundsPeriod, where+".boundsPeriod", t.Effective, t.End, intake.MaxLateness)
}

// A day begins this much sooner or later than in UTC, at most.
const (
	furthestEast = intake.FurthestEast
	furthestWest = 12 * time.Hour
)

// maxAge is how long after authoredOn an order can be admitted, by default.
const maxAge = 24 * time.Hour

const noZone = "is only a date, and an authoredOn in UTC does not give the hospital's zone: give it a time and a zone, or set time_zone in the hospital's vocabulary"

// readPeriod passes on the first moment of a period's start, and the last of its end. Lasts, unless
// zero, is how long after its start the order lapses. A date in an unknown zone passes only if no
// zone would change the answer, for as long as the order can be admitted.
func (t *translation) readPeriod(period *r4.Period, where string, from, until func(where string, at time.Time), lasts time.Duration) {
	if period == nil {
		return
	}
	authored, _ := time.Parse(time.RFC3339, text(t.AuthoredOn)) // orderedAt has reported one that is malformed.
	mayEndInTime := func(end time.Time) bool {
		return t.isPrescription() || end.Add(-furthestEast).Before(authored.Add(maxAge))
	}
	if period.Start != nil {
		if first, _, guessed, ok := t.span(*period.Start, where); ok {
			if guessed && (first.Add(furthestWest).After(authored) || lasts != 0 && mayEndInTime(first.Add(lasts))) {
				t.UnknownZone(where, "has a start that "+noZone)
			}
			from(where, first)
		}
	}
	if period.End != nil {
		if _, last, guessed, ok := t.span(*period.End, where); ok {
			if guessed && mayEndInTime(last) {
				t.UnknownZone(where, "has an end that "+noZone)
			} else if guessed { // A cell may be set to admit older orders.
				t.ValidUntil(where, last.Add(-furthestEast))
				t.endsInNoZone[where] = true
			}
			until(where, last)
		}
	}
}

// span reads a dateTime. A date alone is in the hospital's zone, or else in authoredOn's. If that is
// UTC the zone is only guessed, since many senders write UTC wherever they are.
func (t *translation) span(dateTime, where string) (first, last time.Time, guessed, ok bool) {
	if at, err := time.Parse(time.RFC3339, dateTime); err == nil {
		return at, at, false, true
	}
	if authored, err := time.Parse(time.RFC3339, text(t.AuthoredOn)); err == nil {
		_, offset := authored.Zone() // Its Location could be this machine's own.
		if day, err := time.Parse(time.DateOnly, dateTime); err == nil {
			first, last, _ = er7.ParseSpan(day.Format("20060102"), cmp.Or(t.zone, time.FixedZone("", offset))) // It is a date.
			return first, last, t.zone == nil && offset == 0, true
		}
	}
	t.Malformed(where, "must have a time and a zone, or be a whole date beside an authoredOn that has them")
	return first, last, false, false
}
