// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

func TestNoOrderIsAcknowledgedWithWhatOnlyOneReplicaDecided(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.readClocks(1, 2, 3)
		s.wait(2 * time.Second)
		s.expect(!o.final, "the order was acknowledged, though no two replicas decided it alike")
		s.wait(5 * time.Second)
		s.keepOneDisk()
	})
}
