// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// The disks hang for two deadlines, but not for long enough to count as stuck.
func TestNoDoseLeavesOnceMostDisksHaveHungForAShortDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline = 5 * time.Second
	play(t, setup, func(s scene) {
		o := s.placed(plainDrug)
		s.await("the formulary has replied", func() bool { return s.performed("formulary", o) == 1 })
		slowDown(s.cell.replicas, slowness{log: 10200 * ms})
		s.wait(setup.deadline + time.Second)
		inTime := s.performed("cabinet", o)
		slowDown(s.cell.replicas, slowness{})
		s.until(30*time.Second, func() bool { return o.final })
		s.expect(o.final, "the order has not ended")
		s.expectReleases(o, inTime)
	})
}
