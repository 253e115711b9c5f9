// Copy to: internal/ops/mover

package mover_test

import "testing"

// The hospital goes to b, back to a, and to b again. Each cell is then restored in turn, from before the last move.
func TestADoseStillCountsAfterBothEndsOfARepeatedMoveWereRestored(t *testing.T) {
	d := deploy(t)
	a, b := d.byName["a"], d.byName["b"]
	a.Dispense(a.Order("first", "ann", "saline"))
	d.move("b")
	source := a.Backup()
	b.Dispense(b.Order("second", "ann", "saline"))
	destination := b.Backup()
	d.move("a")
	d.move("b")
	d.restore(source)
	d.unfence("a")
	d.restore(destination)
	d.unfence("b") // The cell knows every line of the logs, so there is no trace to show it.
	destination.Want("second", "dispensed")
	if doses := destination.Doses("ann", destination.LastPosition()).Doses; len(doses) != 2 {
		t.Errorf("two doses were released, and the chart has %+v", doses)
	}
}
