// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// The formulary answers 50 ms after the order's deadline. In the control it answers a second after it.
func TestNoDoseLeavesInTheTimeThatIsAddedToTheDeadlineForLag(t *testing.T) {
	for name, lateBy := range map[string]time.Duration{"in the slack": 50 * ms, "control": time.Second} {
		t.Run(name, func(t *testing.T) {
			setup := defaultSetup()
			setup.deadline, setup.deferrable = 2*time.Second, nil
			play(t, setup, func(s scene) {
				s.awaitDispensed(s.placed(plainDrug))
				s.system("formulary").pause()
				o := s.placed(plainDrug)
				s.wait(setup.deadline + lateBy)
				s.system("formulary").resume()
				s.wait(2 * time.Second)
				s.expectReleases(o, 0)
			})
		})
	}
}
