// Copy to: pharmacy

package pharmacy_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// CPOE's order 1001 came over FHIR. THEATRE withdraws its own 1001 over HL7. The control names THEATRE's patient.
func TestABareCancellationStopsNoOrderOfAnotherDoorsSender(t *testing.T) {
	for name, patient := range map[string]string{"control": "bob", "bare": ""} {
		t.Run(name, func(t *testing.T) {
			cell := et.New(t)
			order := cell.Order("1001", "ann", "aspirin")
			order.Origin = pharmacy.Origin{Door: "fhir", Namespace: "urn:cpoe"}
			cell.Offer(order)
			cancel := &wire.Cancel{Tenant: et.Hospital, Id: "1001", Particulars: []string{patient, "", "hl7", "THEATRE"}}
			if cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}}).Refusal != engine.OtherTask {
				t.Errorf("it was not refused as another order's, and CPOE's order is %s", cell.Lookup("1001").State)
			}
		})
	}
}
