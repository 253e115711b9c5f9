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

func TestOthersAreServedWhileADebtToTheRegisterIsStuckAtTheCabinet(t *testing.T) {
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

func TestOthersAreServedOnceARegisterThatLostItsDebtsHasRestarted(t *testing.T) {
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
		s.expect(released == 3, "%d doses were released, and not the first, one on credit, and one more after 6 s", released)
		register.crash()
		register.start()
		s.expectOthersAreServed()
	})
}

// The world's own count of debts is what judges this.
func TestADoseThatWaitsBehindAnEarlierOrderOfItsBinIsADebtToo(t *testing.T) {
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
		s.expect(len(cabinet.log) == 2, "%d doses were released, and not the first and one on credit", len(cabinet.log))
		for range 3 {
			s.placedApart(0, otherControlledDrug)
		}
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

// The cell can't tell this register from one that still hangs (A6).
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

func TestAHospitalWhoseEntrysReplyWasLostGoesOnAtTheFirstDoubling(t *testing.T) {
	setup := defaultSetup()
	setup.system("register").settle = false
	play(t, setup, func(s scene) {
		s.putOnProbation("register")
		s.system("register").lostReplies = 1
		s.placedApart(0, controlledDrug)
		s.wait(time.Second)
		s.system("register").lostReplies = 0
		held := s.placedApart(0, otherControlledDrug)
		s.wait(2*s.setup.call - time.Second)
		s.expectReleases(held, 0)
		s.expect(s.until(s.setup.call, func() bool { return held.final }), "order %s is still held back", held.ID)
		s.awaitDispensed(held)
	})
}

// dosesOf counts the cabinet's actions for the hospital.
func (s scene) dosesOf(hospital int) (doses int) {
	for _, o := range s.jobs {
		if o.Tenant == s.tenant(hospital) {
			doses += s.performed("cabinet", o)
		}
	}
	return doses
}

// The counts are taken just before each doubling.
func TestEachHospitalGetsOneMoreDoseAtEachDoublingWhileTheRegisterHangs(t *testing.T) {
	setup := defaultSetup()
	setup.system("register").settle, setup.call = false, time.Second
	play(t, setup, func(s scene) {
		s.putOnProbation("register")
		s.system("register").pause()
		began := s.now
		for doses, calls := range []time.Duration{2, 6, 14, 30, 62, 126} {
			for s.now-began < calls*s.setup.call {
				s.placedApart(0, controlledDrug)
				s.placedApart(1, controlledDrug)
				s.wait(2 * s.setup.call)
			}
			s.expect(s.dosesOf(0) == doses+1 && s.dosesOf(1) == doses+1, "%d and %d doses have left, and not %d each", s.dosesOf(0), s.dosesOf(1), doses+1)
		}
	})
}

// N1660
func TestOthersAreServedWhileARegisterWithSettleDropsOneHospitalsCalls(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.awaitDispensed(s.placedApart(1, controlledDrug))
		s.system("register").drops = fmt.Appendf(nil, `"hospital":%q`, s.tenant(0))
		for range 2 {
			s.placedApart(0, controlledDrug)
			s.wait(5 * time.Second)
		}
		s.expectOthersAreServed()
	})
}

// N1661
func TestAWardIsServedWhileItsControllerIsSilentAboutAnother(t *testing.T) {
	t.Parallel()
	for _, settle := range []bool{false, true} {
		t.Run(fmt.Sprint("settle ", settle), func(t *testing.T) {
			setup := defaultSetup()
			setup.system("cabinet").settle = settle
			play(t, setup, func(s scene) {
				s.awaitDispensed(s.placedApart(0, plainDrug))
				s.system("cabinet").drops = []byte(`"cabinet":"dark"`)
				for n := range 20 {
					s.place(s.newOrder(0, fmt.Sprint("p", n), "dark", fmt.Sprintf("d%04d", 10*n+1)))
					s.wait(time.Second)
				}
				o := s.placedApart(0, plainDrug)
				s.expect(s.until(10*time.Second, func() bool { return o.final }), "order %s is held up by another ward", o.ID)
				s.awaitDispensed(o)
			})
		})
	}
}
