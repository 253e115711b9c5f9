// Copy to: pharmacy/hl7

package hl7

import "testing"

// An order from before the raise has claimed no name, and nor has one that a restore rebuilt.
func TestACancellationFindsAnOrderThatHasClaimedNoOtherNumber(t *testing.T) {
	c := newWaitingCell(t, 1, byEither)
	c.play(byEither, "NW P|F gets pending; P leaves")
	c.cell.RaiseLibrary(2)
	c.play(byEither, "DC |F gets too_late")
}

func TestAnOrderFindsAnEarlyCancellationThatHasClaimedNoOtherNumber(t *testing.T) {
	c := newWaitingCell(t, 1, byEither)
	c.play(byEither, "DC P|F gets AA")
	c.cell.RaiseLibrary(2)
	c.play(byEither, "NW |F gets cancelled")
}
