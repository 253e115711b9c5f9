package sim

import "testing"

// A slow disk stands for a slow transfer: either way the leader's log moves on before the peer asks for what follows its snapshot.
func TestAReplicaThatIsSlowToTakeASnapshotCatchesUpFromAShortLog(t *testing.T) {
	setup := defaultSetup()
	setup.keepLogBytes = 1 << 10
	play(t, setup, func(s scene) {
		r := s.cell.leaderFirst()[4]
		r.crash()
		for range 15 {
			s.placed(plainDrug)
			s.wait(200 * ms)
		}
		r.start()
		r.slowness.log = 1500 * ms
		for range 50 {
			s.placed(plainDrug)
			s.wait(200 * ms)
		}
		s.expect(r.installs == 1, "it has installed %d snapshots in 10 s", r.installs)
		r.slowness.log = 0
	})
}
