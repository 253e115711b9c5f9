// Copy to: pharmacy/hl7

package hl7

import (
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// The order has no digest, like one that a restore rebuilt. Its ward has since left the tables.
func TestTheResendOfARebuiltOrderGetsItsRecordAfterTheTablesChange(t *testing.T) {
	d := newCellDesk(t)
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
	})
	f := newConfiguredFixture(t, vocabulary(intake.Tables{Wards: map[string]string{"5E": "c5"}}))
	f.service = d
	if ack := string(f.open(t.Context(), f.keeper.Check, f.complete(message("d1")), false).answer(t.Context())); !strings.Contains(ack, "MSA|AA") {
		t.Errorf("the resend of a dose that has left got %q", ack)
	}
}
