// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// The simulator's own check of the cell's time fails, once the links are mended at the end.
func TestNoTaskAgesWhenLinksMendThatWereSlowSinceAPowerCut(t *testing.T) {
	setup := defaultSetup()
	setup.patientClients = true
	play(t, setup, func(s scene) {
		for _, p := range s.processes {
			p.drag.late = 900 * ms
		}
		for _, r := range s.cell.replicas {
			r.losePower()
			r.start()
		}
		s.wait(30 * time.Second)
		s.expectOrdersServed(2)
	})
}
