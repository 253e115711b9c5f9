package sim

import (
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

func TestAJumpOfTheLeadersCounterExpiresNothingWhileTwoReplicasAreDown(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.wholeDay()
		s.expectAnswer(o, s.cell.leader(), http.StatusOK)
		replicas := s.cell.leaderFirst()
		replicas[3].crash()
		replicas[4].crash()
		s.wait(time.Second)
		replicas[0].jumpCounter(8 * day)
		s.expectHalted()

		s.start()
		s.expectTrueTime()
		s.expectStillCounts(o, replicas[1])
		replicas[0].jumpCounter(8 * day) // With the two that return, it makes no three.
		s.wait(time.Second)
		s.expectTrueTime()
		s.expectStillCounts(o, replicas[1])
	})
}

func TestTheTimeDoesNotFollowALeaderThatRunsFastOrSlow(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		for _, rate := range []float64{1.15, 0.5} {
			leader := s.cell.leader()
			leader.setRate(rate)
			s.wait(4 * time.Second)
			s.expectTrueTime()
			leader.setRate(1)
		}
	})
}

func TestTimeThatASlowMachineHeldBackIsMadeUpAndAgesNoDose(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		replicas[3].losePower()
		replicas[4].losePower()
		replicas[1].setRate(0.5)
		s.wait(4 * time.Second)
		s.awaitDispensed(s.placed(plainDrug))
		s.expect(s.cell.time.lead < -time.Second, "the cell's time is off by only %v", s.cell.time.lead)
		s.start()
		s.wait(2 * time.Second)
		s.expect(s.cell.time.lead.Abs() < 500*ms, "the cell's time is still off by %v", s.cell.time.lead)
	})
}

func TestACellThatWasStoppedForDaysGoesOnByItselfIfThreeMachinesRanOn(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.system("formulary").pause()
		waiting := s.placed(plainDrug)
		s.wait(200 * ms)
		s.cell.stopFor(3 * day)
		s.system("formulary").resume()
		replicas := shuffled(s.random, s.cell.replicas)
		replicas[0].resetUptime()
		for _, r := range replicas[:3] {
			r.start()
		}
		s.expectHalted()
		replicas[3].start()
		s.expectTrueTime()
		s.await("the old order ends", func() bool { return waiting.final })
		s.expectReleases(waiting, 0)
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestJumpsOfTheLeadersCounterThatAreShorterThanItsTimeoutDoNotAddUp(t *testing.T) {
	setup := defaultSetup()
	setup.election, setup.silence = 3*time.Second, 6*time.Second
	play(t, setup, func(s scene) {
		for range 4 {
			s.cell.leader().jumpCounter(2 * time.Second)
			s.wait(3 * time.Second)
		}
		s.expect(s.cell.time.lead.Abs() < 500*ms, "the cell's time is off by %v", s.cell.time.lead)
	})
}

func TestACellThatThreeClocksLedAstrayTakesTheOperatorsWordAgainstThem(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.awaitDispensed(s.placed(plainDrug))
		setClocks(s.cell.replicas[:3], 20*time.Minute)
		s.await("the cell has followed its clocks", func() bool { return s.cell.time.lead > 19*time.Minute })
		s.expectConfirmed(s.clock(), engine.Accepted)
		s.expectTrueTime()
		s.cell.stopFor(5 * time.Hour)
		s.start()
		s.expectTrueTime()
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestAFastCounterAmongTheOnlyThreeDoesNotHoldTheTimeBackWhenOthersReturn(t *testing.T) {
	t.Parallel()
	for name, leaves := range map[string]int{"it stays": 2, "it leaves": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				replicas := s.cell.leaderFirst()
				replicas[3].crash()
				replicas[4].crash()
				s.wait(time.Second)
				replicas[1].jumpCounter(2 * time.Second)
				s.wait(time.Second)
				replicas[leaves].crash()
				s.wait(3 * time.Second)
				replicas[3].start()
				s.wait(2 * time.Second)
				s.expectTrueTime()
				s.expect(s.cell.furthest().Timekeeping().Corrections == nil, "the cell made a correction")
			})
		})
	}
}
