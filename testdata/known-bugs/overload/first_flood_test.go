// Copy to: internal/core/engine

package engine_test

import "testing"

// The orders all come before the formulary has said that their drugs interact, so none is refused.
func TestAFloodOfInteractingDrugsThatComesAtOnceIsRefusedOrServed(t *testing.T) {
	r := interacting(t)
	r.flood(1, 1000)
	r.wantServed(1)
}
