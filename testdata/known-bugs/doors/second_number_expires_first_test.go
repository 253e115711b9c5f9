// Copy to: pharmacy/hl7

package hl7

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The control is the cancellation by its id.
func TestASecondNumberIsKeptAsLongAsItsOrder(t *testing.T) {
	c := newWaitingCell(t, byEither)
	c.play(byEither, "NW P|F gets pending")
	c.cell.Reply("formulary", "P", et.Free)
	for range 2 {
		c.cell.Tick(et.Retention / 4)
	}
	c.cell.Reply("cabinet", "P", et.Released)
	c.cell.Tick(et.Retention * 3 / 4)
	c.cell.Tick(time.Second)
	c.play(byEither, "P is dispensed; DC P| gets too_late; DC |F gets too_late")
}
