// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// The cell should wait for the two that have the order, and then serve with no person's help.
func TestAMachineWhoseCopyWasVouchedForMakesNoMajorityWithTwoThatMissedTheVouch(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		knowing, r, ignorant := s.cell.replicas[:2], s.cell.replicas[2], s.cell.replicas[3:]
		for _, away := range s.cell.replicas[2:] {
			away.crash()
		}
		old := oldMachine{r.disk.clone(), r.marker, r.acted}
		r.losePower()
		r.start()
		r.vouch()
		o := s.placed(plainDrug)
		s.awaitDispensed(o)

		knowing[0].crash()
		knowing[1].crash()
		r.bringBack(old)
		ignorant[0].start()
		ignorant[1].start()
		s.wait(5 * time.Second)
		knowing[0].start()
		knowing[1].start()
		s.awaitDispensed(s.placed(plainDrug))
		s.expectStillDispensed(o)
	})
}
