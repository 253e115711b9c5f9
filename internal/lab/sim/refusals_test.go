package sim

import (
	"fmt"
	"testing"
	"time"
)

// refusingSetup makes the system a vendor's, whose refusals prove a call void.
func refusingSetup(name string) setup {
	setup := defaultSetup()
	system := setup.system(name)
	system.ordered, system.settle, system.sockets = false, false, 64
	system.vendor = vendorSetup{errors: 1e-9, notPerformed: true}
	return setup
}

func TestOthersAreServedWhileASharedSystemRefusesOneHospital(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"formulary", "cabinet", "register"} {
		t.Run(name, func(t *testing.T) {
			play(t, refusingSetup(name), func(s scene) {
				s.system(name).refuses = fmt.Appendf(nil, `"hospital":%q`, s.tenant(0))
				for range 20 {
					s.placedApart(0, controlledDrug)
				}
				for range 10 {
					s.wait(time.Second)
					for range 3 {
						s.placedApart(0, controlledDrug)
					}
					s.wait(300 * ms)
					o := s.placedApart(1, controlledDrug)
					s.expect(s.until(s.setup.call, func() bool { return o.final }), "order %s is held up by another hospital's refusals", o.ID)
					s.awaitDispensed(o)
				}
			})
		})
	}
}

func TestARegisterThatRefusesEveryHospitalGivesEachOnlyItsCredit(t *testing.T) {
	play(t, refusingSetup("register"), func(s scene) {
		s.system("register").refuses = []byte("hospital")
		s.placedApart(20, controlledDrug)
		s.placedApart(21, controlledDrug)
		s.await("it is found to be away", func() bool { return s.cell.leader().engine().Epoch("register").Health.Probation })
		began := s.now
		for i := range 100 {
			s.placedApart(i%20, controlledDrug)
		}
		for doses, before := range []time.Duration{6 * time.Second, 18 * time.Second, 25 * time.Second} {
			s.wait(began + before - s.now)
			for hospital := range 20 {
				s.expect(s.dosesOf(hospital) == doses+1, "%d doses of hospital %d have left, and not %d", s.dosesOf(hospital), hospital, doses+1)
			}
		}
	})
}

// The register is on probation before any hospital is refused.
func TestAHospitalNeedNotWaitWhileTheRegisterRefusesOthersInTurn(t *testing.T) {
	play(t, refusingSetup("register"), func(s scene) {
		register := s.system("register")
		s.awaitDispensed(s.placedApart(0, controlledDrug))
		s.putOnProbation("register")
		register.refuses = []byte(`"hospital":"h1`) // h10, h11 and so on
		for i := range 30 {
			s.placedApart(10+i%5, controlledDrug)
		}
		s.wait(time.Second)
		s.awaitDispensed(s.placedApart(0, controlledDrug))
	})
}

func TestOthersAreServedWhileASharedSystemGivesOneHospitalErrorsThatVoidNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"formulary", "cabinet", "register"} {
		t.Run(name, func(t *testing.T) {
			setup := refusingSetup(name)
			setup.system(name).vendor.notPerformed = false
			play(t, setup, func(s scene) {
				s.system(name).refuses = fmt.Appendf(nil, `"hospital":%q`, s.tenant(0))
				for range 2 {
					for range 30 {
						s.placedApart(0, controlledDrug)
						s.wait(100 * ms)
					}
					o := s.placedApart(1, controlledDrug)
					s.expect(s.until(s.setup.deadline/2, func() bool { return o.final }), "order %s is held up by another hospital's errors", o.ID)
					s.awaitDispensed(o)
				}
			})
		})
	}
}

func TestAHospitalGoesOnThoughTheRegisterRejectedItsFirstDebt(t *testing.T) {
	setup := refusingSetup("register")
	setup.system("register").vendor.notPerformed = false
	play(t, setup, func(s scene) {
		s.putOnProbation("register")
		s.system("register").refuses = []byte(controlledDrug)
		s.placedApart(1, controlledDrug)
		s.wait(time.Second)
		s.expectOthersAreServed()
	})
}

// The register's shim has been restarted, so it is on probation before any hospital is refused. The one that it served last is among those (B60).
func TestOthersAreServedWhileTheRegisterRefusesSeveralHospitals(t *testing.T) {
	for name, refused := range map[string]int{"one": 1, "five": 5} {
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
