package fhir

import (
	"cmp"
	"slices"
	"strconv"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
)

// At a hospital that has a profile, a request's intent says whether it is a prescription or a dose under one.

const (
	doseIntent      = "instance-order"
	lastUpdatedPath = root + ".meta.lastUpdated"
)

// takenElements take the place of the usual ones in a dose under a prescription.
var takenElements = []element{
	honoured("intent", "instance-order is a dose, and order a prescription."),
	honoured("basedOn", "A dose's prescription. A prescription for one dose may not name a MedicationRequest.").of(parent),
	honoured("dosageInstruction.timing.code", "Must mean a single dose, or be in the vocabulary's `schedules`.").of(coded),
	honoured("dosageInstruction.asNeededBoolean", letsNoneComeEarly),
	honoured("dosageInstruction.asNeededCodeableConcept", letsNoneComeEarly).of(coded),
}

// courseElements do so in a prescription, with those above.
var courseElements = []element{
	honoured("meta.lastUpdated", "`as_of`. It is required."),
	honoured("authoredOn", "The start, for want of another."),
	honoured("courseOfTherapyType", "Must be acute or continuous.").of(coded),
	honoured(repeat+".boundsDuration", "Ends it so long after its start, in s, min, h, d or wk.").of(measured),
	honoured(repeat+".count", "`max_doses`."),
	honoured(repeat+".frequency", "How many doses there are in each period."),
	honoured(repeat+".period", "Gives `every_s`. It needs a dispenseInterval, a code, a need, or to be in the vocabulary's `schedules`."),
	harmless(repeat + ".periodMax"), harmless(repeat + ".timeOfDay"), harmless(repeat + ".when"), harmless(repeat + ".offset"),
	honoured(doseAndRate+".doseRange", "Its high end is the most for one dose."),
	honoured(doseAndRate+".doseRange.low", "Must be no more than the quantity.").of(measured),
	honoured(doseAndRate+".doseRange.high", "Checked against the quantity, as one dose. It is required.").of(measured),
	honoured("dispenseRequest.dispenseInterval", "The least time between two doses.").of(measured),
	honoured("dispenseRequest.numberOfRepeatsAllowed", "One less than `max_doses`. Beside a frequency, 0 needs a count or an end, and then says nothing."),
	honoured("dispenseRequest.quantity", "The most for one dose. Without it, that is as many items as the dose needs.").of(measured),
	harmless("dispenseRequest.performer"),
}

const letsNoneComeEarly = "Lets no dose come early. The nurse judges the need."

var requestLists = [...]allowList{
	intake.PlainDose:      listUnder(elements, ""),
	intake.PrescribedDose: listUnder(slices.Concat(elements, takenElements), ""),
	intake.Prescription:   listUnder(slices.Concat(elements, takenElements, courseElements), ""),
}

func kindAt(vocabulary *intake.Vocabulary, intent string) intake.Kind {
	switch {
	case !vocabulary.HasProfile():
		return intake.PlainDose
	case intent == doseIntent:
		return intake.PrescribedDose
	}
	return intake.Prescription
}

func (t *translation) isPrescription() bool { return t.Kind() == intake.Prescription }

// prescriptionsNamed returns the id of each MedicationRequest that this one is based on.
func (t *translation) prescriptionsNamed() (ids []string) {
	for _, parent := range t.BasedOn {
		if id, _ := t.requestIn(parent); id != "" {
			ids = append(ids, id)
		}
	}
	return slices.Compact(ids)
}

// requestIn returns the id of the MedicationRequest that a reference names, or "". An identifier that fits the hospital's key is
// surer than a reference, which may be to the sender's own server. mayBeKey is false if there is only one that says it is another number.
func (t *translation) requestIn(named r4.Reference) (id string, mayBeKey bool) {
	given, found := identifierOf(named), requestReference.FindStringSubmatch(text(named.Reference))
	isOfAnotherType := named.Type != nil && *named.Type != root ||
		named.Reference != nil && found == nil && !conditionalReference.MatchString(*named.Reference)
	switch key := t.keys.present.key; {
	case isOfAnotherType:
	case given != nil && key.fits(*given, []r4.Identifier{*given}):
		return idIn(text(given.Value)), true
	case found != nil:
		return orderID(found[1]), true
	case given != nil && isURI(string(key)):
		return idIn(text(given.Value)), text(given.System) == ""
	case given != nil:
		return idIn(text(given.Value)), !isPlacers(*given) && !isFillers(*given)
	}
	return "", false
}

// readTaking reads which prescription a dose is taken against, and by whom.
func (t *translation) readTaking(order *pharmacy.Order) {
	if ids := t.prescriptionsNamed(); len(ids) != 1 || ids[0] == order.OrderID {
		t.Malformed(root+".basedOn", "must name one prescription, whose id is not the dose's own")
	} else if t.name(ids[0], root+".basedOn") {
		order.Prescription = ids[0]
	}
	if by := t.Performer; by != nil {
		order.By = nameOfPerson(by)
	}
	if err := pharmacy.CheckBy(order.By); err != nil {
		t.Malformed(root+".performer", "says who took the dose, and "+err.Error())
	}
}

func nameOfPerson(by *r4.Reference) string {
	return cmp.Or(text(cmp.Or(by.Identifier, &r4.Identifier{}).Value), lastStep(unversioned(text(by.Reference))), text(by.Display))
}

// asOfIn returns "" unless the resource has a meta.lastUpdated that can be read.
func asOfIn(resource node) string {
	asOf := resource.get("meta").get("lastUpdated").text()
	if _, ok := pharmacy.ParseDate(asOf); !ok {
		return ""
	}
	return asOf
}

const needsAsOf = "is required, with a time and a zone: it puts a prescription's messages in order"

// readTerms is for a prescription whose elements have been read.
func (t *translation) readTerms(order pharmacy.Order) (*pharmacy.Change, intake.Course) {
	asOf := asOfIn(t.sent)
	if asOf == "" {
		t.Malformed(lastUpdatedPath, needsAsOf)
	}
	if interval := t.DispenseRequest.DispenseInterval; interval != nil {
		t.Interval(t.length(*interval, dispensePath+".dispenseInterval"))
	}
	if repeats := t.DispenseRequest.NumberOfRepeatsAllowed; repeats != nil && *repeats == 0 {
		t.NoRefills(dispensePath + ".numberOfRepeatsAllowed")
	} else if repeats != nil {
		t.MaxDoses(dispensePath+".numberOfRepeatsAllowed", strconv.Itoa(*repeats+1))
	}
	written, _ := pharmacy.ParseDate(order.OrderedAt)
	changed, _ := pharmacy.ParseDate(asOf)
	course := t.Course(root+".dosageInstruction.timing", written, changed)
	if course.MaxDoses == 1 && len(t.prescriptionsNamed()) > 0 {
		t.Refuse(root+".intent", "must be instance-order for a dose that is based on a prescription")
	}
	change := t.keys.present.prescribing(resend.ChangeOf(order, course, asOf))
	change.Status = &pharmacy.Status{Status: pharmacy.Active, AsOf: asOf, Why: "the status is active"}
	change.Terms.Visit, change.Wording.VisitAlias = t.visit()
	change.Wording.KeepsVisit = true
	change.Wording.KeepsStart = course.MayKeepStart && !t.sent.get("authoredOn").exists() && course.Begins.Equal(written)
	return change, course
}

func (t *translation) length(d r4.Duration, path string) intake.Amount {
	return t.amount(r4.Quantity{Value: d.Value, Comparator: d.Comparator, Unit: d.Unit, Code: d.Code}, path)
}

// mostGiven takes a prescription's quantity from its dose.
func (t *translation) mostGiven() int64 {
	const where = root + ".dosageInstruction[0].doseAndRate[0]"
	var dose r4.DosageDoseAndRate
	if len(t.DosageInstruction) > 0 && len(t.DosageInstruction[0].DoseAndRate) > 0 {
		dose = t.DosageInstruction[0].DoseAndRate[0]
	}
	switch {
	case dose.DoseQuantity != nil:
		return t.QuantityFor(t.amount(*dose.DoseQuantity, where+".doseQuantity"))
	case dose.DoseRange != nil && dose.DoseRange.High != nil:
		return t.QuantityFor(t.amount(*dose.DoseRange.High, where+".doseRange.high"))
	}
	t.Malformed(quantityPath, "is required, for want of a dose")
	return 0
}

func (t *translation) readRange(dose r4.Range, where string) {
	if dose.Low != nil {
		t.LeastDose(t.amount(*dose.Low, where+".low"))
	}
	if dose.High == nil {
		t.Malformed(where+".high", "is required")
		return
	}
	t.Dose(t.amount(*dose.High, where+".high"))
}

// readRecurrence is readRepeat for a prescription.
func (t *translation) readRecurrence(repeat r4.TimingRepeat, where string) {
	if repeat.Count != nil {
		t.MaxDoses(where+".count", strconv.Itoa(*repeat.Count))
	}
	if repeat.BoundsDuration != nil {
		t.Lasts(t.length(*repeat.BoundsDuration, where+".boundsDuration"))
	}
	if len(repeat.TimeOfDay)+len(repeat.When) > 0 {
		t.AtTimesOfDay(where)
	}
	times := *cmp.Or(repeat.Frequency, new(1))
	if repeat.Period != nil || repeat.PeriodUnit != nil || times != 1 {
		period := t.length(r4.Duration{Value: repeat.Period, Code: repeat.PeriodUnit}, where+".periodUnit")
		period.Where = where + ".period"
		t.Recurs(times, period)
		if repeat.Frequency == nil && len(repeat.TimeOfDay)+len(repeat.When) > 1 {
			t.Refuse(where+".frequency", "is required beside several times of day")
		}
	}
	t.readPeriod(repeat.BoundsPeriod, where+".boundsPeriod", t.Effective, t.End, intake.MaxLateness)
}
