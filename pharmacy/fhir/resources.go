package fhir

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

const (
	defaultDrugSystem = "urn:unidose:drug"
	reasonSystem      = "urn:unidose:reason"
	idTypeSystem      = "http://terminology.hl7.org/CodeSystem/v2-0203"
)

// A view is a type of resource as which a record can be shown.
type view struct {
	kind r4.ResourceType
	show func(*pharmacy.Record, settings.FHIR, *intake.Vocabulary) any
	// searchBy has the parameters, of which a search takes at most one.
	searchBy []parameter
	sortBy   map[string]sortKey
	// status gives one of codes, which are all that R4 has for the type.
	status func(*pharmacy.Record) string
	codes  []string
}

var (
	requests = view{
		r4.ResourceTypeMedicationRequest, showRequest, []parameter{byID, byIdentifier, byPatient, bySubject},
		map[string]sortKey{"_id": byShownID, "_lastUpdated": byLastUpdated, "authoredon": byAuthoredOn},
		requestStatus, strings.Fields("active on-hold cancelled completed entered-in-error stopped draft unknown"),
	}
	dispenses = view{
		r4.ResourceTypeMedicationDispense, showDispense, []parameter{byID, byIdentifier, byPrescription, byPatient, bySubject},
		map[string]sortKey{"_id": byShownID, "_lastUpdated": byLastUpdated, "whenhandedover": byHandedOver},
		dispenseStatus, strings.Fields("preparation in-progress cancelled on-hold completed entered-in-error stopped declined unknown"),
	}
)

var statuses = map[string]struct{ request, dispense string }{
	pharmacy.Pending:   {"active", "in-progress"},
	pharmacy.InDoubt:   {"active", "on-hold"},
	pharmacy.Dispensed: {"completed", "completed"},
	pharmacy.Rejected:  {"stopped", "declined"},
	pharmacy.Failed:    {"stopped", "cancelled"},
}

// requestStatus tells an order that somebody withdrew from one that the cell could not serve.
func requestStatus(record *pharmacy.Record) string {
	if record.State == pharmacy.Failed && record.Reason == once.Cancelled {
		return "cancelled"
	}
	return statuses[record.State].request
}

func dispenseStatus(record *pharmacy.Record) string { return statuses[record.State].dispense }

// The library would write both choices of medication[x], one of them empty. These
// types shed its MarshalJSON, and hide that one behind a field that is never set.
type (
	shownRequest struct {
		ResourceType string `json:"resourceType"`
		r4.OtherMedicationRequest
		MedicationReference *struct{} `json:"medicationReference,omitempty"`
	}
	shownDispense struct {
		ResourceType string `json:"resourceType"`
		r4.OtherMedicationDispense
		MedicationReference *struct{} `json:"medicationReference,omitempty"`
	}
)

func showRequest(record *pharmacy.Record, settings settings.FHIR, vocabulary *intake.Vocabulary) any {
	orderedAt, _ := time.Parse(time.RFC3339, record.OrderedAt) // checked at admission
	return shownRequest{ResourceType: "MedicationRequest", OtherMedicationRequest: r4.OtherMedicationRequest{
		Id: new(resourceID(record.OrderID)), Identifier: identifiers(record),
		Status: requestStatus(record), StatusReason: reason(record), Intent: intentOf(record), BasedOn: prescribed(record),
		MedicationCodeableConcept: drug(record, settings),
		Subject:                   patient(record, vocabulary),
		AuthoredOn:                new(orderedAt.Format(time.RFC3339Nano)),
		DispenseRequest:           &r4.MedicationRequestDispenseRequest{Quantity: quantity(record), Performer: cabinet(record)},
		PriorPrescription:         overridden(record),
	}}
}

func intentOf(record *pharmacy.Record) string {
	if record.Prescription != "" {
		return doseIntent
	}
	return "order"
}

func prescribed(record *pharmacy.Record) []r4.Reference {
	if record.Prescription == "" {
		return nil
	}
	return []r4.Reference{{Reference: new("MedicationRequest/" + resourceID(record.Prescription))}}
}

func overridden(record *pharmacy.Record) *r4.Reference {
	if record.Overrides == "" {
		return nil
	}
	return &r4.Reference{Reference: new("MedicationRequest/" + resourceID(record.Overrides)), Identifier: &r4.Identifier{Value: &record.Overrides}}
}

// showDispense gives a quantity only once the cabinet has released it.
func showDispense(record *pharmacy.Record, settings settings.FHIR, vocabulary *intake.Vocabulary) any {
	id := shownID(record)
	dispense := r4.OtherMedicationDispense{
		Id: &id, Identifier: identifiers(record),
		Status: dispenseStatus(record), StatusReasonCodeableConcept: reason(record),
		MedicationCodeableConcept: drug(record, settings),
		Subject:                   new(patient(record, vocabulary)),
	}
	if record.Extra == 0 {
		dispense.Location = cabinet(record)
		dispense.AuthorizingPrescription = []r4.Reference{{Reference: new("MedicationRequest/" + id)}}
	}
	if once.IsFact(record.OrderID) { // Nobody asked for a removal.
		dispense.AuthorizingPrescription = nil
	}
	if first := once.SendersID(record.OrderID); first != record.OrderID && record.Extra == 0 { // Its sender knows the dose only by that.
		dispense.Identifier = append(dispense.Identifier, r4.Identifier{System: dispense.Identifier[0].System, Value: new(valueUnder(record.Namespace, first))})
		dispense.AuthorizingPrescription = append(dispense.AuthorizingPrescription, r4.Reference{Reference: new("MedicationRequest/" + resourceID(first))})
	}
	dispense.AuthorizingPrescription = append(dispense.AuthorizingPrescription, prescribed(record)...)
	if record.Released() {
		dispense.Quantity = quantity(record)
	}
	if record.Released() && record.Extra == 0 {
		dispense.WhenHandedOver = new(record.ReleasedAt.Format(time.RFC3339Nano))
	}
	return shownDispense{ResourceType: "MedicationDispense", OtherMedicationDispense: dispense}
}

// identifiers shows a namespace only if it came as a system. HL7's are not URIs.
func identifiers(record *pharmacy.Record) []r4.Identifier {
	identifier := r4.Identifier{Value: new(valueUnder(record.Namespace, record.OrderID))}
	if record.Door == doorName && record.Namespace != "" {
		identifier.System = &record.Namespace
	}
	return []r4.Identifier{identifier}
}

func reason(record *pharmacy.Record) *r4.CodeableConcept {
	switch {
	case record.State == pharmacy.InDoubt:
		return concept(reasonSystem, pharmacy.InDoubt)
	case record.Reason != "":
		why := concept(reasonSystem, record.Reason)
		if record.Grounds != "" {
			why.Text = &record.Grounds
		}
		if record.Override != nil {
			why.Text = new(record.Why() + "; " + record.Doses())
		}
		return why
	}
	return nil
}

func drug(record *pharmacy.Record, settings settings.FHIR) r4.CodeableConcept {
	return *concept(cmp.Or(settings.DrugSystem, defaultDrugSystem), record.Drug)
}

func concept(system, code string) *r4.CodeableConcept {
	return &r4.CodeableConcept{Coding: []r4.Coding{{System: &system, Code: &code}}}
}

// patient gives a reference only where a create would read it as this patient. Elsewhere the
// Patient of that id is somebody else.
func patient(record *pharmacy.Record, vocabulary *intake.Vocabulary) r4.Reference {
	if isValidID(record.Patient) && vocabulary.OwnsPatientIDs() {
		return r4.Reference{Reference: new("Patient/" + record.Patient)}
	}
	identifier := &r4.Identifier{Value: &record.Patient}
	idType, authorities := vocabulary.PatientIDKind()
	if idType != "" {
		identifier.Type = concept(idTypeSystem, idType)
	}
	if i := slices.IndexFunc(authorities, isURI); i >= 0 {
		identifier.System = &authorities[i]
	}
	return r4.Reference{Type: new("Patient"), Identifier: identifier}
}

// isURI tells a FHIR system from one of HL7's names.
func isURI(authority string) bool { return strings.Contains(authority, ":") }

func cabinet(record *pharmacy.Record) *r4.Reference {
	return &r4.Reference{Identifier: &r4.Identifier{Value: &record.Cabinet}}
}

func quantity(record *pharmacy.Record) *r4.Quantity {
	return &r4.Quantity{Value: number(record.Quantity)}
}

func isValidID(id string) bool {
	return 1 <= len(id) && len(id) <= 64 && strings.Trim(id, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789.-") == ""
}

// resourceID writes each _ of an order's id, which FHIR forbids, as ".-". An id that could not then be read back, as
// an override's or one from another door, is escaped. One that is too long for that gets a digest.
func resourceID(order string) string {
	standsFor := func(id string) bool { return isValidID(id) && orderID(id) == order }
	if id := plainID(order); standsFor(id) {
		return id
	} else if id = escapedPrefix + escape.Replace(order); standsFor(id) {
		return id
	}
	sum := sha256.Sum256([]byte(order))
	return "digest." + hex.EncodeToString(sum[:28])
}

// shownID gives an extra dose a digest of its own, or a client would take it for its order's.
func shownID(record *pharmacy.Record) string {
	if record.Extra > 0 {
		return resourceID(record.OrderID + "/" + strconv.Itoa(record.Extra))
	}
	return resourceID(record.OrderID)
}

var digestID = regexp.MustCompile(`^digest\.[0-9a-f]{56}$`)

const escapedPrefix = "escaped."

var escape, unescape = strings.NewReplacer(".", "..", "_", ".-", "~", ".t"), strings.NewReplacer("..", ".", ".-", "_", ".t", "~")

func plainID(order string) string { return strings.ReplaceAll(order, "_", ".-") }

// orderID takes an id for escaped only if its order has no plain one, since an order's own may begin with that prefix.
func orderID(resource string) string {
	if escaped, found := strings.CutPrefix(resource, escapedPrefix); found {
		if order := unescape.Replace(escaped); needsEscape(order) {
			return order
		}
	}
	return strings.ReplaceAll(resource, ".-", "_")
}

func needsEscape(order string) bool {
	return strings.Contains(order, ".-") || once.SendersID(order) != order || once.IsFact(order)
}
