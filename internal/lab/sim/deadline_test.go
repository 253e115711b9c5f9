package sim

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestNoOrderFailsBeforeItsDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline, setup.deferrable = 3*time.Second, nil
	play(t, setup, func(s scene) {
		s.system("billing").crash()
		// Each order meets another point between two ticks.
		for range 4 {
			s.wait(25 * ms)
			s.expectAFullDeadline(s.placed(plainDrug))
		}
	})
}

func TestNoOrderFailsBeforeItsDeadlineWithTheLeastRetention(t *testing.T) {
	setup := defaultSetup()
	setup.deadline, setup.deferrable = time.Second, nil
	setup.retention = setup.window + setup.ahead + setup.deadline
	play(t, setup, func(s scene) {
		s.system("billing").crash()
		for range 4 {
			s.wait(25 * ms)
			s.expectAFullDeadline(s.placed(plainDrug))
		}
	})
}

func TestAnOrderSentToAPausedCellHasItsWholeDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline, setup.deferrable = 3*time.Second, nil
	play(t, setup, func(s scene) {
		s.system("billing").crash()
		for _, r := range s.cell.replicas {
			r.pause()
		}
		s.wait(2 * setup.deadline)
		o := s.placed(plainDrug)
		s.wait(10 * ms)
		for _, r := range s.cell.replicas {
			r.resume()
		}
		s.expectAFullDeadline(o)
	})
}

// The engine that makes the call is not yet the replica's own, as when other rules restore a snapshot.
func TestTheCheckOfDeadlinesBearsACallMadeWhileABlankReplicaRestoresASnapshot(t *testing.T) {
	w := newWorld(1, defaultSetup(), nil)
	blank := w.cells[0].replicas[0]
	blank.start()
	source := enginetest.New(t)
	source.Offer(source.Order("o1", "p1", "d1"))
	saved, _ := source.Save()
	e, err := engine.Restore("a", &punctualRules{Rules: w.load.App.Rules, node: blank, started: new(true)}, source.Disk, saved)
	if err != nil {
		t.Fatal(err)
	}
	formulary := e.Epoch("formulary")
	e.Begin(&wire.Entry{})
	e.Apply(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: formulary.Stream()[0].Call, Shim: formulary.Shim, Body: []byte(enginetest.Priced)}}})
	e.End()
	if votes := e.Epoch("cabinet").Stream(); len(votes) != 1 || w.err != nil {
		t.Errorf("the cabinet has the votes %v, and the error is %v", votes, w.err)
	}
}

// expectAFullDeadline follows an order that can't be admitted before now, and can't finish.
func (s scene) expectAFullDeadline(o *order) {
	s.t.Helper()
	began := s.now
	s.await("the order ends", func() bool { return o.final })
	waited := s.now - began
	s.expect(o.record.State == engine.Failed, "it ended as %+v", o.record)
	s.expect(s.setup.deadline <= waited && waited < s.setup.deadline+2*time.Second, "it failed after %v", waited)
}

func TestNoDoseLeavesOnceTheReplicasHaveReachedOnlyTheShimsForAWholeDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline = 3 * time.Second
	play(t, setup, func(s scene) {
		o := s.placed(plainDrug)
		s.await("the formulary has replied", func() bool { return s.performed("formulary", o) == 1 })
		slowDown(s.cell.replicas, slowness{log: 300 * ms})
		s.wait(250 * ms) // The entry that binds the cabinet's call is being synced.
		replicas := processesOf(s.cell.replicas...)
		mend := s.cut(replicas, replicas)
		s.wait(setup.deadline + time.Second)
		s.expectReleases(o, 0)
		slowDown(s.cell.replicas, slowness{})
		mend()
		s.await("the order ends", func() bool { return o.final })
		s.expectReleases(o, 0)
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestNoDoseLeavesOnceMostDisksHaveHungForAWholeDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline = 15 * time.Second
	play(t, setup, func(s scene) {
		o := s.placed(plainDrug)
		s.await("the formulary has replied", func() bool { return s.performed("formulary", o) == 1 })
		slowDown(s.cell.replicas, slowness{log: 2 * setup.deadline})
		s.wait(setup.deadline + time.Second)
		inTime := s.performed("cabinet", o)
		slowDown(s.cell.replicas, slowness{})
		s.until(2*setup.deadline, func() bool { return o.final })
		s.expect(o.final, "the order has not ended")
		s.expectReleases(o, inTime)
	})
}

// The disks hang for two deadlines, but not for long enough to count as stuck.
func TestNoDoseLeavesOnceMostDisksHaveHungForAShortDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline = 5 * time.Second
	play(t, setup, func(s scene) {
		o := s.placed(plainDrug)
		s.await("the formulary has replied", func() bool { return s.performed("formulary", o) == 1 })
		slowDown(s.cell.replicas, slowness{log: 10200 * ms})
		s.wait(setup.deadline + time.Second)
		inTime := s.performed("cabinet", o)
		slowDown(s.cell.replicas, slowness{})
		s.until(30*time.Second, func() bool { return o.final })
		s.expect(o.final, "the order has not ended")
		s.expectReleases(o, inTime)
	})
}

// The third vote is held up for less than timing.silence, so the shim keeps its epoch.
func TestACallThatWasBoundLateDoesNotLeaveAfterTheDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline, setup.call, setup.silence = 3*time.Second, 5*time.Second, 2*time.Second
	play(t, setup, func(s scene) {
		s.system("formulary").pause()
		o, placedAt := s.placed(plainDrug), s.now
		s.wait(setup.deadline - 300*ms)

		// The cabinet's shims get the votes of only two replicas, until the rest are back.
		var shims []*process
		for _, shim := range s.shims() {
			if shim.system == s.system("cabinet") {
				shims = append(shims, shim.process)
			}
		}
		mend := s.cut(processesOf(s.cell.leaderFirst()[2:]...), shims)
		s.system("formulary").resume()
		s.wait(setup.silence / 2)
		s.expectReleases(o, 0)
		s.expect(s.now-placedAt > setup.deadline+500*ms, "the scenario ends before the deadline")
		mend()
		s.await("the order ends", func() bool { return o.final })
		s.expectReleases(o, 0)
	})
}

// A shim has its quorum at the third vote, and those three machines need not all know how long the cell has stood still.
func TestNoDoseLeavesLateOnTheWordOfOneSlowMachine(t *testing.T) {
	playASlowMachineThroughACut(t, func(_ scene, mend func()) { mend() })
}

func TestNoDoseLeavesLateThoughASlowMachineIsAmongTheThreeThatElectALeader(t *testing.T) {
	playASlowMachineThroughACut(t, func(s scene, mend func()) {
		mendTheRest := s.part(processesOf(s.cell.replicas[3:]...), processesOf(s.cell.replicas...))
		mend()
		s.await("those three have a leader", func() bool { return s.cell.leader() != nil })
		mendTheRest()
	})
}

func playASlowMachineThroughACut(t *testing.T, heal func(s scene, mend func())) {
	setup := defaultSetup()
	setup.deadline = 3 * time.Second
	play(t, setup, func(s scene) {
		o := s.placed(plainDrug)
		s.await("the formulary has replied", func() bool { return s.performed("formulary", o) == 1 })
		slowDown(s.cell.replicas, slowness{log: 300 * ms})
		s.wait(250 * ms) // The entry that binds the cabinet's call is being synced.
		replicas := processesOf(s.cell.replicas...)
		mend := s.cut(replicas, replicas)
		s.cell.replicas[0].setRate(0.5)
		s.wait(setup.deadline + time.Second)
		slowDown(s.cell.replicas, slowness{})
		heal(s, mend)
		s.await("the order ends", func() bool { return o.final })
		s.expectReleases(o, 0)
	})
}

// The leader takes the jump for a pause, and asks for the time afresh. The first two to answer are not the only two.
func TestAJumpOfTwoCountersFailsNoOrderWhileAllFiveAreUp(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.system("formulary").pause()
		o, replicas := s.placed(plainDrug), s.cell.leaderFirst()
		for _, r := range replicas[3:] {
			r.drag.late = 90 * ms
		}
		s.wait(time.Second)
		replicas[0].jumpCounter(time.Minute)
		replicas[1].jumpCounter(time.Minute)
		s.wait(time.Second)
		s.system("formulary").resume()
		s.awaitDispensed(o)
	})
}

// The formulary answers 50 ms after the order's deadline. In the control it answers a second after it.
func TestNoDoseLeavesInTheTimeThatIsAddedToTheDeadlineForLag(t *testing.T) {
	for name, lateBy := range map[string]time.Duration{"in the slack": 50 * ms, "control": time.Second} {
		t.Run(name, func(t *testing.T) {
			setup := defaultSetup()
			setup.deadline, setup.deferrable = 2*time.Second, nil
			play(t, setup, func(s scene) {
				s.awaitDispensed(s.placed(plainDrug))
				s.system("formulary").pause()
				o := s.placed(plainDrug)
				s.wait(setup.deadline + lateBy)
				s.system("formulary").resume()
				s.wait(2 * time.Second)
				s.expectReleases(o, 0)
			})
		})
	}
}

// Each order waits for the one before it, which must not keep the patient until the next has no time left either.
func TestABusyPatientIsServedAtOnceAfterAnOutageThatOutlastsTheDeadline(t *testing.T) {
	setup := defaultSetup()
	setup.deadline = 4 * time.Second
	play(t, setup, func(s scene) {
		cabinet := s.system("cabinet")
		keepOrdering := func(length time.Duration) {
			for range length / (300 * ms) {
				s.place(s.newOrder(0, "ann", "c0", freeDrug))
				s.wait(300 * ms)
			}
		}
		cabinet.crash()
		keepOrdering(setup.deadline + time.Second)
		cabinet.start()
		keepOrdering(2 * time.Second)
		s.expect(len(cabinet.log) > 0, "no dose has left since the cabinet came back")
	})
}
