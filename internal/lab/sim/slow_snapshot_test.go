package sim

import (
	"testing"
	"time"
)

// A slow disk stands for a slow transfer: either way the leader's log moves on before the peer asks for what follows its snapshot.
func TestAReplicaThatIsSlowToTakeASnapshotCatchesUpFromAShortLog(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct{ gap, down, slow time.Duration }{
		"5 orders a second":  {200 * ms, 3 * time.Second, 10 * time.Second},
		"50 orders a second": {20 * ms, 4 * time.Second, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			setup := defaultSetup()
			setup.keepLogBytes = 1 << 10
			play(t, setup, func(s scene) {
				orderFor := func(span time.Duration) {
					for range span / load.gap {
						s.placed(plainDrug)
						s.wait(load.gap)
					}
				}
				r := s.cell.leaderFirst()[4]
				r.crash()
				orderFor(load.down)
				r.start()
				r.slowness.log = 1500 * ms
				orderFor(load.slow)
				s.expect(r.installs == 1, "it has installed %d snapshots in %v", r.installs, load.slow)
				r.slowness.log = 0
				s.wait(5 * time.Second)
			})
		})
	}
}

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
