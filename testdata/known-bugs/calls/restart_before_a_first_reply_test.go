// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// In the control the controller has answered one call before.
func TestAControllerThatRestartsBeforeItsFirstReplyNeedsNobody(t *testing.T) {
	for name, answered := range map[string]int{"control": 1, "first": 0} {
		t.Run(name, func(t *testing.T) {
			setup := defaultSetup()
			setup.system("cabinet").ordered = false
			play(t, setup, func(s scene) {
				for range answered {
					s.awaitDispensed(s.placedApart(0, freeDrug))
				}
				cabinet := s.system("cabinet")
				cabinet.pause()
				o := s.placedApart(0, freeDrug)
				s.wait(time.Second)
				cabinet.crash()
				cabinet.start()
				s.wait(s.setup.deadline / 2)
				doubts := s.cell.leader().engine().Doubts()
				s.expect(len(doubts) == 0, "doubts that wait for a person: %d", len(doubts))
				s.awaitDispensed(o)
			})
		})
	}
}
