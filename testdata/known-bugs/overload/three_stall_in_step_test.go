// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

func TestOrdersAreServedWhileTheOnlyThreeReplicasStallInStep(t *testing.T) {
	setup := defaultSetup()
	setup.patientClients = true
	play(t, setup, func(s scene) {
		replicas := s.cell.leaderFirst()
		replicas[0].crash()
		replicas[1].crash()
		s.wait(time.Second)
		for _, r := range replicas[2:] {
			r.drag.stall = 700 * ms
		}
		s.wait(14 * time.Second)
		s.expectOrdersServed(5)
	})
}
