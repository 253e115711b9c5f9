package fhir

import (
	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/pharmacy/intake"
)

// possibleDrugs returns the one that a withdrawal names. It refuses nothing, and returns none if that can't be read.
func (d *door) possibleDrugs(resource node, vocabulary *intake.Vocabulary) []string {
	t := &translation{Draft: vocabulary.NewDraft(), medicationRequest: &medicationRequest{sent: resource}, settings: d.tables.FHIR}
	t.MedicationCodeableConcept = *leniently[r4.CodeableConcept](resource.get("medicationCodeableConcept"))
	t.MedicationReference = *leniently[r4.Reference](resource.get("medicationReference"))
	t.Contained = *leniently[[]contained](resource.get("contained"))
	if drug := t.drug(); drug != "" && len(t.Problems) == 0 {
		return []string{drug}
	}
	return nil
}
