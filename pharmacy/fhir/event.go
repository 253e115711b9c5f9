package fhir

import (
	"cmp"
	"encoding/json"
	"time"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// DispenseOf shows an event for another server. It names the order by its identifier alone, since that server has ids of its own.
func DispenseOf(event *pharmacy.Event, settings settings.FHIR, vocabulary *intake.Vocabulary) ([]byte, error) {
	record := &pharmacy.Record{Order: pharmacy.Order{
		OrderID: event.OrderID, Patient: event.Patient, Cabinet: event.Cabinet, Drug: cmp.Or(event.Drug, "UNK"), Quantity: event.Quantity,
	}}
	if event.HasFHIRSystem() {
		record.Origin = pharmacy.Origin{Door: doorName, Namespace: event.Namespace}
	}
	dispense := r4.OtherMedicationDispense{
		Id: &event.ID, Identifier: identifiers(record), Status: cmp.Or(statuses[event.Kind].dispense, "unknown"),
		MedicationCodeableConcept: drug(record, settings),
		AuthorizingPrescription:   []r4.Reference{{Type: new("MedicationRequest"), Identifier: &identifiers(record)[0]}},
	}
	if id := event.Course(); id != "" {
		course := r4.Reference{Type: new("MedicationRequest"), Identifier: &r4.Identifier{Value: &id}}
		dispense.AuthorizingPrescription = append(dispense.AuthorizingPrescription, course)
	}
	if event.Override != "" {
		dispense.Identifier = append(dispense.Identifier, r4.Identifier{Value: &event.Override})
	}
	if event.Patient != "" { // An incident may be all that is known of an order.
		dispense.Subject = new(patient(record, vocabulary))
	}
	if event.Cabinet != "" {
		dispense.Location = cabinet(record)
	}
	if why := event.Why(); why != "" {
		dispense.StatusReasonCodeableConcept = concept(reasonSystem, why)
	}
	if event.TellsOfADose() {
		dispense.Status, dispense.Quantity = statuses[pharmacy.Dispensed].dispense, quantity(record)
	}
	if event.TellsOfADose() && !event.Incident.ExtraDose { // An incident may come long after its dose.
		dispense.WhenHandedOver = new(event.HappenedAt().Format(time.RFC3339Nano))
	}
	if note := event.Note(); note != "" {
		dispense.Note = []r4.Annotation{{Text: note}}
	}
	return json.Marshal(shownDispense{ResourceType: "MedicationDispense", OtherMedicationDispense: dispense})
}
