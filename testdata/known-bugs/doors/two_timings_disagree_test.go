// Copy to: pharmacy/hl7

package hl7

import "testing"

func TestALaterStartOfTheOrderDoesNotHideThePharmacistsOverdueDose(t *testing.T) {
	refuseEach(t, [][]string{{"RXE-1", "^^^202701010830", "ORC-7", "^^^" + effectiveNow}})
}
