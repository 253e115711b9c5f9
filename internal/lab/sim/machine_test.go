package sim

import (
	"net/http"
	"testing"
	"time"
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
		s.wait(time.Second)
		s.expectTrueTime()
		s.expectStillCounts(o, replicas[1])

		s.start()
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

func TestACellThatThreeClocksSlewedAstrayWhileItWasOffTakesTheOperatorsWord(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.awaitDispensed(s.placed(plainDrug))
		for _, r := range s.cell.replicas[:3] {
			r.setClock(100 * time.Second)
		}
		s.wait(time.Second)
		// The cell stops with a tick in its logs that no replica has applied.
		leader := s.cell.leader()
		mend := s.cut(s.allBut(leader.process), []*process{leader.process})
		s.wait(250 * ms)
		s.cell.stopFor(5 * time.Hour)
		mend()
		s.start()
		s.await("the time has slewed", func() bool { return s.cell.time.lead > clocksAgree })
	})
}

// The simulator's own check of corrections judges these. It excuses only what the fast machine hid by leaving.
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
				s.expect(leaves == 1 || len(s.cell.time.corrections) == 0, "the cell made the corrections %v", s.cell.time.corrections)
			})
		})
	}
}
