// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// A slow disk stands for a slow transfer: either way the leader's log moves on before the peer asks for what follows its snapshot.
func TestAReplicaThatIsSlowToTakeASnapshotCatchesUpFromAShortLog(t *testing.T) {
	setup := defaultSetup()
	setup.keepLogBytes = 1 << 10
	play(t, setup, func(s scene) {
		r := s.cell.leaderFirst()[4]
		r.crash()
		for range 200 {
			s.placed(plainDrug)
			s.wait(20 * ms)
		}
		r.start()
		r.slowness.log = 1500 * ms
		for range 1000 {
			s.placed(plainDrug)
			s.wait(20 * ms)
		}
		s.expect(r.installs <= 2, "it has installed %d snapshots in 20 s", r.installs)
		r.slowness.log = 0
		s.wait(5 * time.Second)
	})
}
