// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// The register's shim has been restarted, so it is on probation before any hospital is refused. The one that it served last is among those. The control refuses only one.
func TestOthersAreServedWhileTheRegisterRefusesSeveralHospitals(t *testing.T) {
	for name, refused := range map[string]int{"control": 1, "five": 5} {
		t.Run(name, func(t *testing.T) {
			play(t, refusingSetup("register"), func(s scene) {
				register := s.system("register")
				s.awaitDispensed(s.placedApart(10, controlledDrug))
				register.shims[0].restartCleanly()
				s.wait(3 * time.Second)
				register.refuses = []byte(`"hospital":"h1`) // h10, h11 and so on
				var others []*order
				for second := range 23 {
					for i := range 3 {
						s.placedApart(10+(3*second+i)%refused, controlledDrug)
					}
					if second >= 3 {
						others = append(others, s.placedApart(0, controlledDrug))
					}
					s.wait(time.Second)
				}
				for _, o := range others {
					s.awaitDispensed(o)
				}
			})
		})
	}
}
