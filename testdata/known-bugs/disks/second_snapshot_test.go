// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// Without the two crashes, the replica takes one snapshot and catches up from the log.
func TestAReplicaThatHasJustTakenASnapshotNeedsNoOtherWhenItsSenderDies(t *testing.T) {
	setup := defaultSetup()
	setup.keepLogBytes = 1 << 10
	play(t, setup, func(s scene) {
		orderFor := func(span time.Duration) {
			for range span / (20 * ms) {
				s.placed(plainDrug)
				s.wait(20 * ms)
			}
		}
		late := s.cell.leaderFirst()[4]
		late.crash()
		orderFor(4 * time.Second)
		late.start()
		late.slowness.log = 1500 * ms
		for late.installs == 0 {
			orderFor(20 * ms)
		}
		orderFor(time.Second)
		var gone []*replicaNode
		for _, r := range s.cell.leaderFirst() {
			if r != late && len(gone) < 2 {
				gone = append(gone, r)
			}
		}
		for _, r := range gone {
			r.crash()
		}
		late.slowness.log = 0
		s.wait(20 * time.Second)
		s.expect(late.installs == 1, "it has installed %d snapshots", late.installs)
		for _, r := range gone {
			r.start()
		}
	})
}
