// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

func TestACellStartsByItselfAfterAPowerCutThoughTheDiskWithTheLongestLogHangs(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		hung := s.cell.leaderFirst()[0]
		s.await("its log alone is the longest", func() bool {
			return s.cell.count(func(r *replicaNode) bool { return r.disk.head.LastIndex >= hung.disk.head.LastIndex }) == 1
		})
		for _, r := range s.cell.replicas {
			r.logWrite = nil
			r.losePower()
		}
		s.wait(time.Second)
		hung.slowness.log = time.Hour
		for _, r := range s.cell.replicas {
			r.start()
		}
		s.awaitDispensed(s.placed(plainDrug))
		hung.slowness.log = 0
		hung.crash()
	})
}
