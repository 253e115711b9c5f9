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
