// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// The third vote is held up for less than timing.silence, so the shim keeps its epoch.
func TestACallThatWasBoundLateDoesNotLeaveAfterTheDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline, setup.call, setup.silence = 3*time.Second, 5*time.Second, 2*time.Second
	play(t, setup, func(s scene) {
		s.system("formulary").pause()
		o, placedAt := s.placed(plainDrug), s.now
		s.wait(setup.deadline - 300*ms)

		// The cabinet's shims get the votes of only two replicas, until the rest are back.
		var shims []*process
		for _, shim := range s.shims() {
			if shim.system == s.system("cabinet") {
				shims = append(shims, shim.process)
			}
		}
		mend := s.cut(processesOf(s.cell.leaderFirst()[2:]...), shims)
		s.system("formulary").resume()
		s.wait(setup.silence / 2)
		s.expectReleases(o, 0)
		s.expect(s.now-placedAt > setup.deadline+500*ms, "the scenario ends before the deadline")
		mend()
		s.await("the order ends", func() bool { return o.final })
		s.expectReleases(o, 0)
	})
}
