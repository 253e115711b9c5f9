// Copy to: internal/ops/mover

package mover_test

import "testing"

// In the control the hospital's old cell is restored only once.
func TestAnOrderKeepsItsPositionThoughItsCellIsRestoredTwice(t *testing.T) {
	for name, twice := range map[string]bool{"control": false, "twice": true} {
		t.Run(name, func(t *testing.T) {
			d := deployBusy(t)
			d.serve("lost")
			d.move("b")
			if twice {
				d.restoreAndReplay("a")
				d.backups["a"] = d.byName["a"].Backup()
			}
			d.move("a")
			d.restoreAndReplay("a", "b")
			d.wantSeatsKept()
		})
	}
}

// In the control each stay has a dose.
func TestANewOrderSortsAfterOneThatWasAcknowledgedBeforeTheRestore(t *testing.T) {
	for name, route := range map[string][]string{"control": {"b"}, "idle stays": {"b", "a", "b"}} {
		t.Run(name, func(t *testing.T) {
			d := deployBusy(t)
			for _, cell := range route {
				d.move(cell)
			}
			d.serve("lost")
			seen := d.owner().Lookup("lost")
			d.restoreAndReplay(d.Names()...)
			d.serve("since")
			d.wantSerial(seen, d.owner().Lookup("since"))
		})
	}
}
