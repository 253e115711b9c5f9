package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var healthyRate = flag.Int("healthy-rate", 1000, "orders a second for TestAHealthyCellHoldsNoDoseBack")

func TestAHealthyCellHoldsNoDoseBack(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		var mostStaked uint32
		for elapsed := range 1000 {
			for range *healthyRate / 1000 {
				name, drug := fmt.Sprint("x", len(s.jobs)), plainDrug
				if len(s.jobs)%10 == 0 {
					drug = controlledDrug
				}
				s.place(s.newOrder(len(s.jobs)%140, name, name, drug))
			}
			s.wait(ms)
			for _, system := range s.systems {
				health := s.cell.leader().engine().Epoch(system.name).Health
				s.expect(!health.Probation, "%s is on probation", system)
				if elapsed > 400 { // Before that, the first replies are still to come.
					mostStaked = max(mostStaked, health.Staked)
				}
			}
		}
		s.t.Logf("at most %d doses were released between two replies of a system", mostStaked)
		s.expect(mostStaked < 256, "%d doses between two replies is over half of the limit", mostStaked)
	})
}

func TestAStandbyShimDoesNotEndAProbationAndTheSystemsReturnDoes(t *testing.T) {
	setup := defaultSetup()
	setup.system("register").shims = 2
	play(t, setup, func(s scene) {
		register := s.system("register")
		inItsOwnBin := func() *order {
			name := fmt.Sprint("x", len(s.jobs))
			o := s.newOrder(0, name, name, controlledDrug)
			s.place(o)
			return o
		}
		register.pause()
		inItsOwnBin()
		s.wait(setup.call + time.Second)
		for range 3 {
			shim := s.shim(s.cell.leader().engine().Epoch("register").Shim)
			shim.crash()
			inItsOwnBin()
			inItsOwnBin()
			s.wait(setup.call + time.Second)
			shim.start()
			s.wait(time.Second)
		}
		released := len(s.system("cabinet").log)
		s.expect(released == 1, "%d doses were released, though no connection since the first has answered its challenge", released)

		register.crash() // It loses all that it was sent.
		register.start()
		for _, o := range s.jobs {
			s.awaitDispensed(o)
		}
	})
}

func TestABusySystemThatHangsIsFoundAwayBeforeItsShimGivesUp(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.system("formulary").pause()
		for range 40 {
			s.placedApart(0, plainDrug)
		}
		s.wait(s.setup.silence * 3 / 4)
		epoch := s.cell.leader().engine().Epoch("formulary")
		s.expect(epoch.Open && epoch.Health.Probation, "its epoch is %v", epoch.Health)
	})
}

func TestASystemIsNotTakenForSilentWhileItsReplyToADroppedOrderIsOnItsWay(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o, register := s.placed(controlledDrug), s.system("register")
		register.pause()
		s.await("its dose is released", func() bool { return s.performed("cabinet", o) == 1 })
		o.final, o.dropped = true, true
		s.system("formulary").pause()
		s.placed(controlledDrug) // The check looks at a system only while a task may need it.
		s.wait(300 * ms)         // The first one's call reaches the register.
		for _, shim := range register.shims {
			shim.pause()
		}
		register.resume()
		s.await("the register has replied", func() bool { return register.instances[0].replies > 0 })
		s.wait(300 * ms)
		s.expect(s.cell.silences[register.instances[0]] == nil, "the register passes for silent")
		for _, shim := range register.shims {
			shim.resume()
		}
		s.system("formulary").resume()
		o.final, o.dropped = false, false
		s.place(o)
	})
}
