package fhir

import (
	"cmp"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
	"larchfield.example/unidose/pharmacy/settings"
)

const (
	root           = "MedicationRequest"
	identifierPath = root + ".identifier"
	authoredOnPath = root + ".authoredOn"
	medicationPath = root + ".medication"
	dispensePath   = root + ".dispenseRequest"
	quantityPath   = dispensePath + ".quantity"

	// doorName is this door in an order's pharmacy.Origin.
	doorName = "fhir"
)

// A translation gathers every reason why a request cannot be an order.
type translation struct {
	*intake.Draft
	*medicationRequest
	settings settings.FHIR
	keys     keys
	// zone is the hospital's, or nil if it is not set.
	zone *time.Location
	// endsInNoZone has the periods whose end passed as a date in an unknown zone.
	endsInNoZone map[string]bool
}

// A translated request is an order, and the elements that set its period.
type translated struct {
	pharmacy.Order
	period       intake.Period
	reading      resend.Reading
	endsInNoZone map[string]bool
	// change is nil but for a prescription.
	change   *pharmacy.Change
	course   intake.Course
	problems []intake.Problem
	// refusal, unless nil, is the answer if the order turns out not to be a resend.
	refusal error
}

// translate reads no clock, so a resend means the same.
func translate(keys keys, request *medicationRequest, settings settings.FHIR, vocabulary *intake.Vocabulary) (*translated, error) {
	t := &translation{vocabulary.NewDraft(), request, settings, keys, vocabulary.Zone(), map[string]bool{}}
	if t.DispenseRequest == nil {
		t.DispenseRequest = &r4.MedicationRequestDispenseRequest{}
	}
	t.Reads(kindAt(vocabulary, t.Intent))
	t.refuseOtherMeanings()
	order := pharmacy.Order{
		Hospital: keys.hospital, Patient: t.patient(keys.hospital), Cabinet: t.cabinet(), Drug: t.drug(), Quantity: t.quantity(), OrderedAt: t.orderedAt(),
	}
	t.readPeriod(t.DispenseRequest.ValidityPeriod, dispensePath+".validityPeriod", t.ValidFrom, t.ValidUntil, 0)
	t.readEncounter()
	t.readStrength()
	t.readDosage()
	for i, note := range t.MedicationRequest.Note {
		t.Note(indexed(root+".note", i), note.Text)
	}
	for i, reason := range t.ReasonCode {
		t.Note(indexed(root+".reasonCode", i), wordings(&reason)...)
	}
	order.OrderID, order.Origin, order.Names = t.identity()
	t.checkElements()
	switch t.Kind() {
	case intake.Prescription:
		change, course := t.readTerms(order)
		return &translated{Order: order, change: change, course: course, problems: t.Problems, reading: resend.Reading{Verdict: intake.Verdict{Flawed: true, Gaps: t.Gaps}}}, t.refusal()
	case intake.PrescribedDose:
		t.readTaking(&order)
	}
	period := t.Period(order.Quantity, order.OrderedAt)
	order.Validity = pharmacy.Validity{NotBeforeNS: period.NotBeforeNS, NotAfterNS: period.NotAfterNS}

	body := request.sent.raw // An order that waits keeps only this, which is the smallest form.
	reading := resend.Reading{Fields: order, Verdict: t.Verdict, InNoZone: func() pharmacy.Order {
		again, _ := decode(cut(body))                                         // It has been decoded before.
		read, _ := translate(keys, again, settings, vocabulary.WithoutZone()) // Its problems are this reading's.
		return read.Order
	}}
	return &translated{Order: order, period: period, reading: reading, endsInNoZone: t.endsInNoZone, problems: t.Problems}, t.refusal()
}

func (t *translation) refusal() error {
	refusal := &outcome{status: http.StatusUnprocessableEntity}
	for _, p := range t.Problems {
		code := r4.IssueTypeNotSupported
		if p.Malformed {
			code = r4.IssueTypeValue
		}
		refusal.add(code, p.Where, p.Why)
	}
	return refusal.err()
}

// refuseOtherMeanings finds the values that say something else than "release this".
func (t *translation) refuseOtherMeanings() {
	if t.Status != "active" {
		t.Refuse(root+".status", "must be active to place an order, or "+withdrawingStatuses+" to stop one: this did neither")
	}
	t.refuseWhatIsNoOrder()
	if repeats := t.DispenseRequest.NumberOfRepeatsAllowed; repeats != nil && *repeats != 0 && !t.isPrescription() {
		t.Refuse(dispensePath+".numberOfRepeatsAllowed", "must be 0: one order is one release")
	}
	for _, category := range t.Category {
		t.OneOf(root+".category", []string{"inpatient", "outpatient"}, wordings(&category)...)
	}
	therapies := []string{"acute", "short course (acute) therapy", "continuous", "continuous long term therapy"}
	if !t.isPrescription() {
		therapies = therapies[:2]
	}
	t.OneOf(root+".courseOfTherapyType", therapies, wordings(t.CourseOfTherapyType)...)
}

// These labels mark test data, and a part of a resource.
var testLabels, partLabels = []string{"HTEST", "TRAIN"}, []string{"SUBSETTED", "REDACTED", "MASKED"}

func isAmong(labels []string, code string) bool {
	return slices.Contains(labels, strings.ToUpper(strings.TrimSpace(code)))
}

// refuseWhatIsNoOrder finds the values by which a resource can't place a real order.
func (t *translation) refuseWhatIsNoOrder() {
	var meta r4.Meta
	if t.Meta != nil {
		meta = *t.Meta
	}
	notReal := func(label r4.Coding) bool {
		return isAmong(testLabels, text(label.Code)) || isAmong(partLabels, text(label.Code))
	}
	const marksNotReal = "marks test data or a part of a resource, and the dose would be real"
	for _, rule := range []struct {
		broken        bool
		path, problem string
	}{
		{t.Intent != "order" && t.Kind() != intake.PrescribedDose, root + ".intent", "must be order, or instance-order for a dose at a hospital that has a profile"},
		{isTrue(t.DoNotPerform), root + ".doNotPerform", "is true, and this service can only release doses"},
		{isTrue(t.ReportedBoolean), root + ".reported", aReport},
	} {
		if rule.broken {
			t.Refuse(rule.path, rule.problem)
		}
	}
	// A build of format 7 overlooked such a code if it had spaces around it.
	if slices.ContainsFunc(meta.Security, notReal) {
		t.Doubt(intake.GapWording, intake.Problem{Where: root + ".meta.security", Why: marksNotReal})
	}
	if slices.ContainsFunc(meta.Tag, notReal) {
		t.Doubt(intake.GapWording, intake.Problem{Where: root + ".meta.tag", Why: marksNotReal})
	}
}

// target returns the id in a relative reference, which is "" beside an identifier alone.
func (t *translation) target(reference *r4.Reference, kind, path string) (id string, ok bool) {
	if reference == nil || reference.Reference == nil && reference.Identifier == nil {
		t.Malformed(path, fmt.Sprintf("is required: a reference %s/ID, or an identifier whose value is the id", kind))
		return "", false
	}
	id, relative := strings.CutPrefix(unversioned(text(reference.Reference)), kind+"/")
	if reference.Reference != nil && !relative || reference.Type != nil && *reference.Type != kind {
		t.Refuse(path, fmt.Sprintf("must refer to %s/ID", kind))
		return "", false
	}
	return id, true
}

func (t *translation) patient(hospital string) string {
	const path = root + ".subject"
	id, ok := t.target(&t.Subject, "Patient", path)
	if !ok {
		return ""
	}
	identifiers := []intake.Identifier{{Value: id, Authority: []string{intake.PatientIDs}}}
	if given := t.Subject.Identifier; given != nil {
		if use := given.Use; use != nil {
			t.OneOf(path+".identifier.use", []string{"usual", "official"}, use.Code())
		}
		t.CheckIdentifierType(path, wordings(given.Type)...)
		identifiers = append(identifiers, patientIdentifier(*given))
	}
	return t.checked(t.Patient(path, hospital, identifiers...), path)
}

// patientIdentifier takes the first wording of the type.
func patientIdentifier(given r4.Identifier) intake.Identifier {
	return intake.Identifier{
		Value: text(given.Value), Type: cmp.Or(wordings(given.Type)...), Authority: []string{text(given.System)}, Assigner: namesOf(given.Assigner),
	}
}

// namesOf returns each name that a reference gives to an organization.
func namesOf(organization *r4.Reference) []string {
	if organization == nil {
		return nil
	}
	identifier := cmp.Or(organization.Identifier, &r4.Identifier{})
	return []string{strings.TrimPrefix(text(organization.Reference), "Organization/"), text(identifier.Value), text(organization.Display)}
}

func (t *translation) cabinet() string {
	if t.isPrescription() {
		return ""
	}
	const path = dispensePath + ".performer"
	performer := t.DispenseRequest.Performer
	ward, ok := t.target(performer, "Organization", path)
	if !ok {
		return ""
	}
	if performer.Identifier != nil {
		if performer.Reference != nil && text(performer.Identifier.Value) != ward {
			t.Refuse(path, "has a reference and an identifier that differ, and either might be the hospital's id")
			return ""
		}
		ward = text(performer.Identifier.Value)
	}
	if ward == "" {
		t.Malformed(path, "must name a cabinet or a ward")
		return ""
	}
	return t.checked(t.Cabinet(path, ward), path)
}

func (t *translation) drug() string {
	concept := t.MedicationCodeableConcept
	if t.sent.get("medicationReference").exists() {
		medication := t.containedMedication()
		if medication == nil || t.sent.get("medicationCodeableConcept").exists() {
			t.Refuse(medicationPath, "must be a CodeableConcept, or else refer to one contained Medication that is active and has a code")
			return ""
		}
		concept = *medication
	}
	t.DeclareDrugSystem(cmp.Or(t.settings.DrugSystem, defaultDrugSystem))
	var codes []intake.Code
	for _, coding := range concept.Coding {
		if code := text(coding.Code); code != "" {
			codes = append(codes, intake.Code{System: text(coding.System), Value: code})
		}
	}
	if t.settings.DrugSystem != "" && !t.HasDrugTable() && len(codes) > 0 {
		if codes = slices.DeleteFunc(codes, func(code intake.Code) bool { return !t.IsDeclared(code) }); len(codes) == 0 {
			t.UndeclaredDrugSystem(medicationPath)
			return ""
		}
	}
	return t.checked(t.Drug(medicationPath, codes...), medicationPath)
}

func (t *translation) containedMedication() *r4.CodeableConcept {
	named := slices.DeleteFunc(slices.Clone(t.Contained), func(c contained) bool { return "#"+c.ID != text(t.MedicationReference.Reference) })
	if len(named) != 1 || named[0].ResourceType != "Medication" || named[0].Status != "" && named[0].Status != "active" {
		return nil
	}
	return named[0].Code
}

func (t *translation) quantity() int64 {
	q := t.DispenseRequest.Quantity
	if q == nil && t.isPrescription() {
		return t.mostGiven()
	}
	if q == nil || q.Value == nil {
		t.Malformed(quantityPath, "is required: it is never worked out from the dosage")
		return 0
	}
	return t.Quantity(t.amount(*q, quantityPath))
}

func (t *translation) amount(q r4.Quantity, path string) intake.Amount {
	if q.Comparator != nil {
		t.Refuse(path+".comparator", "is not supported: the quantity must be exact")
	}
	amount := intake.Amount{Units: []string{text(q.Code), text(q.Unit)}, Where: path + ".value", UnitWhere: path}
	if q.Value != nil {
		amount.Value = withoutExponent(q.Value.String())
	}
	return amount
}

// withoutExponent leaves one that no amount can have, since its digits could fill the memory.
func withoutExponent(number string) string {
	_, exponent, has := strings.Cut(strings.ToUpper(number), "E")
	if power, err := strconv.Atoi(exponent); !has || err != nil || power < -mostDigits || power > mostDigits || len(number) > 2*mostDigits {
		return number
	}
	exact, ok := new(big.Rat).SetString(number)
	if !ok {
		return number
	}
	places, _ := exact.FloatPrec()
	return exact.FloatString(places)
}

const mostDigits = 36

func (t *translation) orderedAt() string {
	if t.AuthoredOn == nil && t.isPrescription() {
		t.AuthoredOn = new(asOfIn(t.sent)) // Its periods are read beside that.
		return *t.AuthoredOn
	}
	if t.AuthoredOn == nil {
		t.Undated(authoredOnPath)
		return ""
	}
	if _, ok := pharmacy.ParseDate(*t.AuthoredOn); !ok || len(*t.AuthoredOn) > len(time.RFC3339Nano) {
		const why = "must have a time and a zone, since an order may be only so old"
		if _, err := time.Parse(time.RFC3339, *t.AuthoredOn); err != nil {
			t.Malformed(authoredOnPath, why)
		} else { // A build of format 7 took a decimal comma, for one.
			t.Doubt(intake.GapDate|intake.GapWording, intake.Problem{Where: authoredOnPath, Why: why, Malformed: true})
		}
	}
	return *t.AuthoredOn
}

// checked returns what the Draft made of an id. That is "" if it could make nothing of it.
func (t *translation) checked(id, path string) string {
	if id != "" {
		t.name(id, path)
	}
	return id
}

// name reports whether the value can be an id of an order.
func (t *translation) name(value, path string) bool {
	err := once.CheckName("", value)
	if err != nil {
		t.Malformed(path, strings.TrimSpace(err.Error()))
	}
	return err == nil
}
