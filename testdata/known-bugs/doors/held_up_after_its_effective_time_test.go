// Copy to: pharmacy/hl7

package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/settings"
)

// N244. The dose was due 30 hours ago, and its order was written and took effect 20 hours ago.
func TestADoseThatWasDueOverADayAgoIsRefusedThoughItsOrderTookEffectLater(t *testing.T) {
	heldUp := with("TQ1-7", "202701030230", "ORC-9", "202701031230", "ORC-15", "202701031230")
	newCellDesk(t).want(t, &settings.Tables{}, heldUp, "AE o1:expired")
}
