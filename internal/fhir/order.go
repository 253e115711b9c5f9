package fhir

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"unidose/internal/config"
	"unidose/internal/pharmacy"
)

const (
	root           = "MedicationRequest"
	identifierPath = root + ".identifier"
	authoredOnPath = root + ".authoredOn"
	medicationPath = root + ".medication"
	dispensePath   = root + ".dispenseRequest"
	quantityPath   = dispensePath + ".quantity"
)

// countingUnits are the ways to say "so many of what the bin holds", in lower
// case. A cabinet counts, so 5 mL or 5 units must never be taken for 5.
var countingUnits = []string{
	"1", "ea", "each", "{each}", "{count}", "dose", "doses", "{dose}",
	"tab", "tablet", "tablets", "{tbl}", "{tablet}", "cap", "capsule", "capsules", "{capsule}",
}

var wholeQuantity = regexp.MustCompile(`^([1-9][0-9]{0,2}|1000)(\.0+)?$`)

// A translation gathers every reason why a request cannot be an order.
type translation struct {
	outcome
	*medicationRequest
	settings config.FHIR
}

// translate returns the order that a request means, with no OrderedAt if it has
// no authoredOn, and the identifier that names it. It reads no clock, so a resend
// means the same.
func translate(hospital string, request *medicationRequest, settings config.FHIR) (pharmacy.Order, r4.Identifier, error) {
	t := &translation{outcome{status: http.StatusUnprocessableEntity}, request, settings}
	if t.DispenseRequest == nil {
		t.DispenseRequest = &r4.MedicationRequestDispenseRequest{}
	}
	t.refuseOtherMeanings()
	identifier := t.identifier()
	order := pharmacy.Order{
		Hospital: hospital, OrderID: text(identifier.Value),
		Patient: t.target(&t.Subject, "Patient", root+".subject"),
		Cabinet: t.target(t.DispenseRequest.Performer, "Organization", dispensePath+".performer"),
		Drug:    t.drug(), Quantity: t.quantity(), OrderedAt: t.orderedAt(),
	}
	return order, identifier, t.err()
}

// refuseOtherMeanings finds whatever says more than "release this once, now".
func (t *translation) refuseOtherMeanings() {
	dispense := t.DispenseRequest
	isTest := func(label r4.Coding) bool { return text(label.Code) == "HTEST" }
	for _, rule := range []struct {
		broken        bool
		path, problem string
	}{
		{t.Status != "active", root + ".status", "must be active: an order cannot be drafted, held or cancelled here"},
		{t.Intent != "order", root + ".intent", "must be order"},
		{t.DoNotPerform != nil && *t.DoNotPerform, root + ".doNotPerform", "is true, and this service can only release doses"},
		{t.ReportedBoolean != nil && *t.ReportedBoolean || t.ReportedReference != nil, root + ".reported", "marks the report of an order, not the order itself"},
		{t.Meta != nil && slices.ContainsFunc(t.Meta.Security, isTest), root + ".meta.security", "marks test data, and the dose would be real"},
		{dispense.NumberOfRepeatsAllowed != nil && *dispense.NumberOfRepeatsAllowed != 0, dispensePath + ".numberOfRepeatsAllowed", "must be 0: one order is one release"},
		{dispense.InitialFill != nil, dispensePath + ".initialFill", "is not supported: one order is one release"},
		{dispense.DispenseInterval != nil, dispensePath + ".dispenseInterval", "is not supported: one order is one release"},
		{dispense.ValidityPeriod != nil, dispensePath + ".validityPeriod", "is not supported: the release is at once, and cannot be held to a period"},
	} {
		if rule.broken {
			t.add(r4.IssueTypeNotSupported, rule.path, rule.problem)
		}
	}
}

// identifier never chooses by place in the list, which a resend may shuffle.
func (t *translation) identifier() r4.Identifier {
	candidates := t.Identifier
	if len(candidates) > 1 {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(id r4.Identifier) bool {
			return id.Type == nil || !slices.ContainsFunc(id.Type.Coding, func(c r4.Coding) bool { return text(c.Code) == "PLAC" })
		})
	}
	if len(candidates) != 1 {
		t.add(r4.IssueTypeRequired, identifierPath, "must name the order, so that a resend is known: give one, or one of type PLAC among several")
		return r4.Identifier{}
	}
	value := text(candidates[0].Value)
	if t.name(value, identifierPath+".value") && orderID(resourceID(value)) != value {
		t.add(r4.IssueTypeValue, identifierPath+".value", `must not hold ".-", and must fit 64 characters with each _ counted twice`)
	}
	return candidates[0]
}

// target reads a reference to an id of the hospital's own.
func (t *translation) target(reference *r4.Reference, kind, path string) string {
	if reference == nil || reference.Reference == nil && reference.Identifier == nil {
		t.add(r4.IssueTypeRequired, path, fmt.Sprintf("is required: a reference %s/ID, or an identifier whose value is the id", kind))
		return ""
	}
	id, relative := strings.CutPrefix(text(reference.Reference), kind+"/")
	if reference.Reference == nil {
		id, relative = text(reference.Identifier.Value), true
	}
	switch {
	case !relative || reference.Type != nil && *reference.Type != kind:
		t.add(r4.IssueTypeNotSupported, path, fmt.Sprintf("must refer to %s/ID", kind))
	case reference.Identifier != nil && text(reference.Identifier.Value) != id:
		t.add(r4.IssueTypeMultipleMatches, path, "has a reference and an identifier that differ, and either might be the hospital's id")
	default:
		t.name(id, path)
	}
	return id
}

func (t *translation) drug() string {
	concept := t.MedicationCodeableConcept
	if t.MedicationReference.Reference != nil || t.MedicationReference.Identifier != nil {
		medication := t.containedMedication()
		if medication == nil || len(concept.Coding) > 0 {
			t.add(r4.IssueTypeNotSupported, medicationPath, "must be a CodeableConcept, or else refer to one contained Medication that is active and has a code")
			return ""
		}
		concept = *medication
	}
	var codes []string
	for _, coding := range concept.Coding {
		if t.settings.DrugSystem == "" || text(coding.System) == t.settings.DrugSystem {
			codes = append(codes, text(coding.Code))
		}
	}
	if codes = slices.Compact(codes); len(codes) != 1 {
		t.add(r4.IssueTypeRequired, medicationPath, strings.TrimSpace("must have exactly one code of the formulary's "+t.settings.DrugSystem))
		return ""
	}
	t.name(codes[0], medicationPath)
	return codes[0]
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
	if q == nil || q.Value == nil {
		t.add(r4.IssueTypeRequired, quantityPath, "is required: it is never worked out from the dosage")
		return 0
	}
	if q.Comparator != nil {
		t.add(r4.IssueTypeNotSupported, quantityPath+".comparator", "is not supported: the quantity must be exact")
	}
	counts := func(unit *string) bool { return unit == nil || slices.Contains(countingUnits, strings.ToLower(*unit)) }
	if !counts(q.Code) || !counts(q.Unit) {
		t.add(r4.IssueTypeNotSupported, quantityPath, "must count what the bin holds: its unit and code must be absent or one of "+strings.Join(countingUnits, " "))
	}
	digits := wholeQuantity.FindStringSubmatch(q.Value.String())
	if digits == nil {
		t.add(r4.IssueTypeValue, quantityPath+".value", "must be a whole number from 1 to 1000")
		return 0
	}
	quantity, _ := strconv.ParseInt(digits[1], 10, 64)
	return quantity
}

func (t *translation) orderedAt() string {
	if t.AuthoredOn == nil {
		if t.settings.RequireAuthoredOn {
			t.add(r4.IssueTypeRequired, authoredOnPath, "is required")
		}
		return ""
	}
	if _, err := time.Parse(time.RFC3339, *t.AuthoredOn); err != nil || len(*t.AuthoredOn) > len(time.RFC3339Nano) {
		t.add(r4.IssueTypeValue, authoredOnPath, "must have a time and a zone, since the 24 hours of a dose limit count from it")
	}
	return *t.AuthoredOn
}

// name reports whether the value can be an id of an order.
func (t *translation) name(value, path string) bool {
	err := pharmacy.CheckName("", value)
	if err != nil {
		t.add(r4.IssueTypeValue, path, strings.TrimSpace(err.Error()))
	}
	return err == nil
}

func text(optional *string) string {
	if optional == nil {
		return ""
	}
	return *optional
}
