// Copy to: internal/lab/sim
package sim

import (
	"testing"
	"time"
)

// A register without settle loses its probe's call by a restart, while no shim of it is running. It is
// then well, but the cell can't tell it from one that is still hung, and holds back every controlled dose.
func TestOthersAreServedOnceARegisterHasRestartedWhileItsShimWasDown(t *testing.T) {
	setup := defaultSetup()
	setup.system("register").settle = false
	play(t, setup, func(s scene) {
		register := s.system("register")
		register.pause()
		for range 2 {
			s.placedApart(0, controlledDrug)
			s.wait(s.setup.call + time.Second)
		}
		register.shims[0].crash()
		register.crash()
		register.start()
		s.wait(time.Second)
		register.shims[0].start()
		s.expectOthersAreServed()
	})
}
