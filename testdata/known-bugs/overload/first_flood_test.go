// Copy to: internal/core/engine

package engine_test

import "testing"

// The orders all come before the formulary has said that their drugs interact, so none is refused.
func TestAFloodOfInteractingDrugsThatComesAtOnceIsRefusedOrServed(t *testing.T) {
	r := interacting(t)
	r.flood(1, 1000)
	r.wantServed(1)
}

// In lanes, such a flood must also go to and fro between the same few bins.
func TestAFloodOfInteractingDrugsThatComesAtOnceToTwoBinsIsRefusedOrServed(t *testing.T) {
	r := interactingInLanes(t)
	for range 1000 {
		r.offerZigzag()
	}
	r.wantServed(1)
}
