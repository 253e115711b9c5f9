package sim

import (
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func setClocks(replicas []*replicaNode, clockError time.Duration) {
	for _, r := range replicas {
		r.setClock(clockError)
	}
}

// switchOff is stopFor with a reboot of every machine, but for the loss of its marker.
func (c *cell) switchOff(duration time.Duration) {
	c.stopFor(duration)
	for _, r := range c.replicas {
		r.resetUptime()
	}
}

// wholeDay is an order that takes all of its patient's daily limit.
func (s scene) wholeDay() *order {
	return s.newOrderOf(20, 0, "ann", "c0", plainDrug)
}

// expectStillCounts checks that an order for a whole day is remembered, and its dose too.
func (s scene) expectStillCounts(o *order, r *replicaNode) {
	s.t.Helper()
	s.expectAnswer(o, r, http.StatusOK)
	s.expectReleases(o, 1)
	next := s.wholeDay()
	s.expectAnswer(next, r, http.StatusOK)
	s.expect(next.record.State == pharmacy.Rejected, "a second day's worth was %s", next.record.State)
}

func (s scene) expectHalted() {
	s.t.Helper()
	s.await("the cell halts", func() bool {
		return s.cell.count(func(r *replicaNode) bool { return r.up && r.status().Halt != engine.HaltClock }) == 0
	})
	s.expectNoService()
	o := s.order(plainDrug)
	s.expectAnswer(o, s.cell.leader(), http.StatusServiceUnavailable)
	s.expectReleases(o, 0)
	s.place(o)
}

func (s scene) expectTrueTime() {
	s.t.Helper()
	s.await("the cell serves", func() bool { return s.cell.leader() != nil && s.cell.leader().status().Serving })
	s.wait(time.Second)
	s.expect(s.cell.time.lead.Abs() < 300*ms, "the cell's time is off by %v", s.cell.time.lead)
}

func (s scene) expectConfirmed(stated time.Time, want engine.Refusal) {
	s.t.Helper()
	var answer *replica.Answer
	s.confirmTime(s.cell, stated, true, func(a *replica.Answer) { answer = a })
	s.await("the operator is answered", func() bool { return answer != nil })
	s.expect(!answer.Unavailable && answer.Refusal == want, "the operator was told %+v", answer)
}

func TestTwoClocksEightDaysFastChangeNothingWhileTwoOtherReplicasArePaused(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.wholeDay()
		s.expectAnswer(o, s.cell.leader(), http.StatusOK)
		replicas := s.cell.leaderFirst()
		setClocks(replicas[:2], 8*day)
		replicas[3].pause()
		replicas[4].pause()
		s.wait(1500 * ms)
		for _, r := range replicas[:3] {
			s.expectStillCounts(o, r)
			s.expectAnswer(s.order(controlledDrug), r, http.StatusOK)
		}
		for _, r := range replicas {
			s.expect(replicas[2].status().WrongClocks[r.id-1] == (r.clockError != 0), "it is wrong about the clock of %s", r)
		}
		s.expectTrueTime()
	})
}

// Two seconds are within the clocks' tolerance, so all three that are heard agree.
func TestTwoClocksALittleFastDoNotSetTheTimeWhileTwoOtherReplicasAreDown(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		three := s.cell.leaderFirst()[:3]
		s.cell.switchOff(10 * time.Minute)
		setClocks(three[:2], 2*time.Second)
		for _, r := range three {
			r.start()
		}
		s.expectTrueTime()
	})
}

func TestAGapExcusesARefusedDateOnlyIfTheClocksWereWrongThenAndStillAre(t *testing.T) {
	for name, wrongThen := range map[string]bool{"right then": false, "wrong then": true} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				three := s.cell.leaderFirst()[:3]
				s.cell.stopFor(time.Minute)
				if three[0].resetUptime(); wrongThen {
					setClocks(three, 10*time.Minute)
				}
				for _, r := range three {
					r.start()
				}
				s.wait(5 * time.Second)
				setClocks(three, 10*time.Minute)
				s.wait(time.Second)
				s.expect(s.cell.time.lead > 9*time.Minute && s.cell.misledSince(s.clock()) == wrongThen, "the excuse is wrong at a lead of %v", s.cell.time.lead)
				setClocks(three, 0)
				s.expectTrueTime()
				s.expect(!s.cell.misledSince(s.clock()), "the excuse outlasts the wrong clocks")
			})
		})
	}
}

func TestThreeClocksTenHoursOffHaltTheCellUntilTheyAreMended(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.wholeDay()
		s.expectAnswer(o, s.cell.leader(), http.StatusOK)
		s.cell.switchOff(50 * time.Minute)
		s.start()
		s.expectTrueTime()
		for _, wrong := range []time.Duration{10 * time.Hour, -10 * time.Hour, 30 * day} {
			three := shuffled(s.random, s.cell.replicas)[:3]
			setClocks(three, wrong)
			s.expectHalted()
			three[0].setClock(0)
			s.expectTrueTime()
			s.expectStillCounts(o, three[1])
			setClocks(three, 0)
		}
	})
}

func TestADoseOutlivesEveryProcessOfARollingRestartUnderClocksThatKeepStepping(t *testing.T) {
	setup := defaultSetup()
	setup.window = time.Hour
	play(t, setup, func(s scene) {
		o := s.wholeDay()
		s.expectAnswer(o, s.cell.leader(), http.StatusOK)
		for _, r := range s.cell.leaderFirst() {
			r.crash()
			setClocks(s.cell.replicas, r.clockError+20*time.Minute)
			r.start()
			s.await("the cell has followed its clocks", func() bool {
				return r.status().Serving && (s.cell.time.lead-r.clockError).Abs() < time.Second
			})
			s.expectStillCounts(o, r)
		}
	})
}

func TestAnOutageWithTwoOfTheOnlyThreeClocksWrongEndsWhenTheOtherTwoReturn(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		three := s.cell.leaderFirst()[:3]
		for _, wrong := range [][2]time.Duration{{30 * time.Minute, 30 * time.Minute}, {-day, -day}, {20 * time.Minute, -day}} {
			s.cell.switchOff(10 * time.Minute)
			three[0].setClock(wrong[0])
			three[1].setClock(wrong[1])
			for _, r := range three {
				r.start()
			}
			s.expectHalted()
			s.start()
			s.expectTrueTime()
			s.awaitDispensed(s.placed(plainDrug))
		}
	})
}

func TestAfterDaysOffACellWaitsForItsOperatorAndReleasesNothingThatWasInFlight(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.expectAnswer(s.wholeDay(), s.cell.leader(), http.StatusOK)
		s.system("formulary").pause()
		waiting := s.placed(plainDrug)
		s.wait(200 * ms)
		s.cell.switchOff(3 * day)
		s.system("formulary").resume()
		s.start()
		s.expectHalted()

		s.expectConfirmed(s.clock().Add(365*day), engine.Declined)
		s.expectConfirmed(s.clock().Add(-time.Minute), engine.Accepted)
		s.expectTrueTime()
		s.await("the old order ends", func() bool { return waiting.final })
		s.expect(waiting.record.State == engine.Failed, "it ended as %+v", waiting.record)
		s.expectReleases(waiting, 0)
		next := s.wholeDay()
		s.place(next)
		s.awaitDispensed(next)
	})
}

func TestACellThatWasLeftBehindAdmitsOrdersDatedByTheTrueTimeAndCatchesUp(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		// The clocks stand still through an outage, and are mended after it.
		s.cell.switchOff(50 * time.Minute)
		setClocks(s.cell.replicas, -50*time.Minute)
		s.start()
		s.await("there is a leader", func() bool { return s.cell.leader() != nil })
		s.wait(2 * time.Second)
		setClocks(s.cell.replicas, 0)
		s.wait(time.Second)
		s.awaitDispensed(s.placed(plainDrug))

		s.cell.switchOff(5 * time.Minute)
		s.start()
		s.awaitDispensed(s.placed(plainDrug))
		s.expectTrueTime()
	})
}

func TestFastClocksAcrossARebootOfTheWholeCellEndNoDoseEarly(t *testing.T) {
	setup := defaultSetup()
	setup.window = time.Hour
	play(t, setup, func(s scene) {
		o := s.wholeDay()
		s.expectAnswer(o, s.cell.leader(), http.StatusOK)
		s.cell.stopFor(50 * time.Minute)
		s.start()
		s.expectTrueTime()
		s.cell.switchOff(time.Minute)
		setClocks(s.cell.replicas, 30*time.Minute)
		s.start()
		s.await("the cell has followed its clocks", func() bool { return s.cell.time.lead > 29*time.Minute })
		s.await("it serves", func() bool { return s.cell.leader() != nil && s.cell.leader().status().Serving })
		s.expect(s.cell.leader().engine().WindowStartMS("") < o.record.AdmittedMs, "the dose no longer counts")
	})
}

func TestAnOutageThatOnlyOneClockSpeaksForAgesNoDose(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		three := s.cell.leaderFirst()[:3]
		s.cell.switchOff(time.Second)
		setClocks(three[:2], -day)
		three[2].setClock(30 * time.Minute)
		for _, r := range three {
			r.start()
		}
		s.expectHalted()
		e := s.cell.leader().engine()
		s.expect(e.WindowStartMS("") <= s.clock().Add(-s.setup.window).UnixMilli(), "the window has moved on by more than the outage")
	})
}

func TestAStepOfThreeClocksDuringALongStopAgesNoDose(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.wholeDay()
		s.expectAnswer(o, s.cell.leader(), http.StatusOK)
		s.cell.stopFor(day - 10*time.Minute)
		setClocks(s.cell.replicas[:3], 20*time.Minute)
		s.start()
		s.await("the cell has followed its clocks", func() bool { return s.cell.time.lead > 19*time.Minute })
		s.await("it serves", func() bool { return s.cell.leader() != nil && s.cell.leader().status().Serving })
		s.expectStillCounts(o, s.cell.leader())
	})
}

func TestACellThatWrongClocksMisledIsProbedOnlyOnceATickHasCarriedTheMendedOnes(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		for _, r := range s.cell.replicas {
			r.losePower()
			r.setClock(-30 * time.Minute)
		}
		s.cell.stopFor(time.Hour)
		s.start()
		s.wait(5 * time.Second)
		s.expect(s.cell.time.lead < -20*time.Minute, "the cell's time is off by only %v", s.cell.time.lead)
		ticks := s.cell.furthest().AllTicks()
		s.await("a tick has just passed", func() bool { return s.cell.furthest().AllTicks() > ticks })
		for _, r := range s.cell.replicas {
			r.setClock(0)
		}
		s.demandService(s.unfinished, nil)
		s.expect(s.attempts[0].HTTP < http.StatusBadRequest, "the first probe got %d", s.attempts[0].HTTP)
	})
}

// Stalls that recur lengthen the timeouts, so the leader goes on hearing replicas whose last readings are seconds old.
func TestNoOrderIsDatedByTheOldReadingsOfStalledReplicas(t *testing.T) {
	setup := defaultSetup()
	setup.patientClients = true
	play(t, setup, func(s scene) {
		for _, r := range s.cell.replicas {
			r.drag.stall = 4500 * ms
		}
		s.wait(40 * time.Second)
		s.await("a replica leads", func() bool { return s.cell.leader() != nil })
		leader, followers := s.cell.leader(), s.cell.leaderFirst()[1:]
		leader.drag.stall = 0
		leader.setClock(oneOf(s.random, 0, -time.Minute))
		s.wait(10 * time.Second)
		for _, r := range followers {
			r.pause()
		}
		before := len(leader.disk.entries)
		for range 100 {
			s.wait(100 * ms)
			for ; before < len(leader.disk.entries); before++ {
				entry := &wire.Entry{}
				s.expect(entry.UnmarshalVT(leader.disk.entries[before].Data) == nil, "an entry can't be read")
				recent := 0
				for _, clock := range entry.Clocks {
					if s.clock().Sub(time.UnixMilli(clock.WallMs)) <= clocksAgree {
						recent++
					}
				}
				s.expect(entry.TickMs == 0 || recent >= 3, "a tick has only %d clocks within %v of the true time", recent, clocksAgree)
			}
		}
	})
}

func TestACellThatForgotACancellationWhileFarAheadServesOnceItsTimeIsConfirmed(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		runAhead := func(by time.Duration) {
			setClocks(s.cell.replicas, by)
			s.wait(2 * time.Second)
			s.expectConfirmed(s.clock().Add(by), engine.Accepted)
			s.wait(time.Second)
		}
		runAhead(5 * day)
		c := &canceller{job: s.order(plainDrug), since: s.clock(), sending: 1}
		s.cancellers = append(s.cancellers, c)
		s.cancel(c)
		s.await("it is cancelled", func() bool { return c.stopped })
		runAhead(13 * day)

		setClocks(s.cell.replicas, 0)
		s.wait(2 * time.Second)
		s.expectConfirmed(s.clock(), engine.Accepted)
		s.wait(time.Second)
		s.awaitDispensed(s.placed(plainDrug))

		s.cell.stopFor(2 * day)
		for _, r := range s.cell.replicas {
			r.start()
		}
		s.place(c.job)
	})
}
