// Copy to: internal/lab/sim

package sim

import "testing"

// In the control the system has answered one call before.
func TestASpareRepeatsNoFirstDoseThoughTheShimDiedToo(t *testing.T) {
	for name, answered := range map[string]int{"control": 1, "first": 0} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				for range answered {
					s.awaitDispensed(s.placedApart(0, plainDrug))
				}
				cabinet := s.system("cabinet")
				cabinet.lostReplies = 1
				o := s.placedApart(0, plainDrug)
				s.await("its call is performed", func() bool { return s.performed("cabinet", o) > 0 })
				cabinet.shims[0].crash()
				cabinet.crash()
				cabinet.lostReplies = 0
				cabinet.replaceBySpare()
				cabinet.start()
				cabinet.shims[0].start()
				s.wait(s.setup.call)
				s.expect(s.performed("cabinet", o) == 1, "it was performed %d times", s.performed("cabinet", o))
			})
		})
	}
}
