// Copy to: internal/core/engine

package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// Every clock is right. The first heartbeat from one of the only three is 1.8 s late.
func TestAVeryLateReadingAfterAStopLeadsToNoCorrection(t *testing.T) {
	const late = 1800 * time.Millisecond
	c := withTwoDown(t)
	c.Machines[2].Delay = late
	c.TickWith(minute, et.Clocks{0, 0, -late, 0, 0})
	c.Machines[2].Delay = 0
	c.TickWith(100*time.Millisecond, rightClocks)
	if corrections := c.Timekeeping().Corrections; len(corrections) > 0 {
		t.Errorf("every clock is right, and the cell lets %v age nothing", corrections)
	}
}
