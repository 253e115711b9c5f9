// Copy to: internal/lab/sim

package sim

import "testing"

// In the control the system has answered one call before.
func TestASpareRepeatsNoFirstBill(t *testing.T) {
	for name, answered := range map[string]int{"control": 1, "first": 0} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				for range answered {
					s.awaitDispensed(s.placedApart(0, plainDrug))
				}
				billing := s.system("billing")
				billing.lostReplies = 1
				o := s.placedApart(0, plainDrug)
				s.await("its call is performed", func() bool { return s.performed("billing", o) > 0 })
				billing.crash()
				billing.lostReplies = 0
				billing.replaceBySpare()
				billing.start()
				s.wait(s.setup.call)
				s.expect(s.performed("billing", o) == 1, "it was performed %d times", s.performed("billing", o))
			})
		})
	}
}
