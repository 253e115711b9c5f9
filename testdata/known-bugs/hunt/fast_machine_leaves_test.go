// Copy to: internal/core/engine

package engine_test

import "testing"

// The ticks are the same as with two slow machines, of which one jumps, and then the dose must still count.
func TestADoseEndsItsDayOnTimeThoughAFastMachineLeavesAsTwoReturn(t *testing.T) {
	c := withTwoDown(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Machines[0].Error = 20 * minute
	c.TickWith(0, rightClocks)
	setDown(c, true, 0, 1)
	setDown(c, false, 3, 4)
	c.TickWith(20*minute, rightClocks)
	wantCountsFor(t, c, day-20*minute)
}
