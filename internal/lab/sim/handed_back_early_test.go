package sim

import (
	"testing"
	"time"
)

// The shim's counter jumps by less than timing.silence, just before the votes for two doses of one bin come.
func TestAJumpOfAShimsCounterFailsNoOrderBeforeItsDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline, setup.call, setup.silence = 4*time.Second, 6*time.Second, 2*time.Second
	play(t, setup, func(s scene) {
		s.system("formulary").pause()
		first := s.placed(plainDrug)
		s.wait(3 * time.Second)
		s.placed(plainDrug)
		s.wait(200 * ms)
		shim := s.system("cabinet").shims[0]
		s.cut([]*process{shim.process}, processesOf(s.cell.leaderFirst()[1:]...))
		shim.startedAt -= 1500 * ms
		s.system("formulary").resume()
		s.await("the order ends", func() bool { return first.final })
		waited := time.Duration(first.record.EndedMs-first.record.AdmittedMs) * ms
		s.expect(waited >= setup.deadline || s.performed("cabinet", first) == 1, "the order ended after %v as %+v", waited, first.record)
	})
}
