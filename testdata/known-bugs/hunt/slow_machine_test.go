// Copy to: internal/core/engine

package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The ticks are the same if two machines run twice as fast, and then the order must not fail.
func TestAnOrderFailsAtItsDeadlineThoughOneOfTheOnlyThreeMachinesRunsAtHalfSpeed(t *testing.T) {
	c := withTwoDown(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	for range 2 {
		c.Machines[0].Error -= et.Deadline / 3
		c.TickWith(2*et.Deadline/3+time.Second, rightClocks)
	}
	c.Want("o1", "failed deadline")
}
