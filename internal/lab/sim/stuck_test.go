package sim

import (
	"fmt"
	"testing"
	"time"
)

// One order's trouble must not become the cell's. In each of these scenarios something stays
// stuck for good, no person helps, and an order that conflicts with nothing must still end.

const otherControlledDrug = "d0013"

// placedApart is for a patient and a bin of its own.
func (s scene) placedApart(hospital int, drug string) *order {
	name := fmt.Sprint("x", len(s.jobs))
	o := s.newOrder(hospital, name, name, drug)
	s.place(o)
	return o
}

// expectOthersAreServed places another hospital's orders, one after another, which need every system.
func (s scene) expectOthersAreServed() {
	s.t.Helper()
	for range 3 {
		o := s.placedApart(1, otherControlledDrug)
		s.expect(s.until(s.setup.deadline/2, func() bool { return o.final }), "order %s is held up by another's trouble", o.ID)
		s.awaitDispensed(o)
		s.wait(2 * s.setup.call)
	}
	incidents := s.cell.leader().engine().OpenIncidents()
	s.expect(incidents == 0, "%d incidents are open, though no system did wrong", incidents)
}

// putOnProbation leaves the system well.
func (s scene) putOnProbation(name string) {
	shim := s.system(name).shims[0]
	shim.crash()
	s.await(name+" is on probation", func() bool { return s.cell.leader().engine().Epoch(name).Health.Probation })
	shim.start()
	s.wait(time.Second)
}

func TestOthersAreServedWhileASystemDropsEveryCallAboutOneDrug(t *testing.T) {
	t.Parallel()
	for system, orders := range map[string]int{"formulary": 20, "cabinet": 3, "billing": 3, "register": 1} {
		t.Run(system, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				s.system(system).drops = []byte(controlledDrug)
				for range orders {
					s.placedApart(0, controlledDrug)
					s.wait(400 * ms)
				}
				s.wait(2 * s.setup.call)
				s.expectOthersAreServed()
			})
		})
	}
}

func TestOthersAreServedWhileTheRegistersProbeIsStuckAtTheCabinet(t *testing.T) {
	t.Parallel()
	for _, settle := range []bool{false, true} {
		t.Run(fmt.Sprint("settle ", settle), func(t *testing.T) {
			setup := defaultSetup()
			setup.system("cabinet").settle = settle
			play(t, setup, func(s scene) {
				s.putOnProbation("register")
				s.system("cabinet").drops = []byte(controlledDrug)
				s.placedApart(0, controlledDrug)
				s.wait(s.setup.call)
				s.expectOthersAreServed()
			})
		})
	}
}

func TestOthersAreServedOnceARegisterThatLostItsProbeHasRestarted(t *testing.T) {
	setup := defaultSetup()
	setup.system("register").settle = false
	play(t, setup, func(s scene) {
		register := s.system("register")
		register.pause()
		for range 4 {
			s.placedApart(0, controlledDrug)
			s.wait(s.setup.call + time.Second)
		}
		s.putOnProbation("register") // Its shim's restart says nothing of the register.
		s.wait(s.setup.call)
		released := len(s.system("cabinet").log)
		s.expect(released == 2, "%d doses were released, and not the first and the probe", released)
		register.crash()
		register.start()
		s.expectOthersAreServed()
	})
}

// The world's own count of probes is what judges this.
func TestAProbeThatWaitsBehindAnEarlierOrderOfItsBinIsTheOnlyOne(t *testing.T) {
	setup := defaultSetup()
	setup.system("register").ordered, setup.system("register").settle = false, false
	play(t, setup, func(s scene) {
		cabinet := s.system("cabinet")
		cabinet.pause()
		s.placed(controlledDrug)
		s.wait(300 * ms)
		s.putOnProbation("register")
		s.system("register").pause()
		s.placed(controlledDrug)
		s.wait(500 * ms)
		cabinet.resume()
		s.wait(500 * ms)
		s.expect(len(cabinet.log) == 2, "%d doses were released, and not the first and the probe", len(cabinet.log))
		s.placedApart(1, otherControlledDrug)
		s.wait(4 * s.setup.call)
		s.system("register").resume()
	})
}

func TestOthersAreServedIfTheShimThatSawTheRegisterGoDownHasDiedSince(t *testing.T) {
	setup := defaultSetup()
	setup.system("register").settle = false
	play(t, setup, func(s scene) {
		register := s.system("register")
		register.pause()
		for range 2 {
			s.placedApart(0, controlledDrug)
			s.wait(s.setup.call + time.Second)
		}
		register.crash()
		s.wait(time.Second)
		register.shims[0].crash()
		register.start()
		register.shims[0].start()
		s.expectOthersAreServed()
	})
}

func TestOthersAreServedOnceARegisterThatLostItsProbeHasAnsweredAnotherCell(t *testing.T) {
	setup := defaultSetup()
	setup.cells, setup.system("register").settle = 2, false
	play(t, setup, func(s scene) {
		hospitalOf := func(c *cell) (hospital int) {
			for s.homeOf(s.tenant(hospital)) != c {
				hospital++
			}
			return hospital
		}
		here, elsewhere := hospitalOf(s.cells[0]), hospitalOf(s.cells[1])
		s.putOnProbation("register")
		s.system("register").lostReplies = 1
		s.placedApart(here, controlledDrug)
		s.wait(time.Second)
		s.system("register").lostReplies = 0
		held := s.placedApart(here, otherControlledDrug)
		s.wait(3 * s.setup.call)
		s.expectReleases(held, 0)
		s.awaitDispensed(s.placedApart(elsewhere, controlledDrug))
		s.awaitDispensed(held)
	})
}

func TestAHungRegisterGetsOneProbeHoweverLongItHangs(t *testing.T) {
	setup := defaultSetup()
	setup.system("register").settle, setup.call = false, time.Second
	play(t, setup, func(s scene) {
		s.putOnProbation("register")
		s.system("register").pause()
		s.placedApart(0, controlledDrug)
		s.wait(80 * s.setup.call)
		held := s.placedApart(1, controlledDrug)
		s.wait(10 * s.setup.call)
		s.expectReleases(held, 0)
	})
}
