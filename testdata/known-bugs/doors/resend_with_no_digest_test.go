// Copy to: pharmacy/hl7

package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
)

// The order has no digest, like one that a restore rebuilt. The code by which its sender knew d1 has since left the tables.
func TestTheResendOfARebuiltOrderGetsItsRecordAfterItsDrugsCodeIsDropped(t *testing.T) {
	withNoDigest(t).want(t, vocabulary(intake.Tables{Drugs: []intake.Drug{{ID: "d1"}}}), message("4711"), "AA")
}
