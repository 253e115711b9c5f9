package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/pharmacy"
)

// slowSync is what the scenarios add to every sync.
const slowSync = 1500 * ms

func slowDisksSetup() setup {
	setup := defaultSetup()
	setup.slowDisksOnly = true
	return setup
}

// expectSteadyService places orders that share nothing, at the hospitals' mean rate. Each
// must be dispensed within the limit.
func (s scene) expectSteadyService(duration, limit time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.wait(time.Second / 23) {
		n := len(s.jobs)
		o := s.newOrder(0, fmt.Sprint("p", n), fmt.Sprint("c", n), oneOf(s.random, plainDrug, controlledDrug))
		s.place(o)
		s.after(limit, func() {
			if !o.final || o.record.State != pharmacy.Dispensed {
				s.fail("after %v, order %s has %d and is %v", limit, o.ID, o.status, o.record)
			}
		})
	}
	s.wait(limit)
}

// An order takes four commits, and each may wait for the sync under way and then for its own.
// A client that is told "pending" after 10 s needs one more to ask again.
const slowOrder = 5*2*slowSync + 2*time.Second

func TestOrdersAreAcknowledgedWhileEverySyncOfEveryDiskIsSlow(t *testing.T) {
	play(t, slowDisksSetup(), func(s scene) {
		slowDown(s.cell.replicas, slowness{slowSync, slowSync})
		s.expectSteadyService(10*time.Second, slowOrder)
		for _, attempt := range s.attempts {
			s.expect(attempt.HTTP != http.StatusServiceUnavailable, "order %s was sent away", attempt.Request.ID)
		}
	})
}

func TestOrdersAreAcknowledgedWhileTwoDisksAreSlowAndAThirdReplicaIsDown(t *testing.T) {
	play(t, slowDisksSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		replicas[4].crash()
		slowDown(shuffled(s.random, replicas[:4])[:2], slowness{slowSync, slowSync})
		s.expectSteadyService(10*time.Second, slowOrder)
	})
}

func TestALeaderIsReplacedWhileEverySyncIsSlow(t *testing.T) {
	play(t, slowDisksSetup(), func(s scene) {
		slowDown(s.cell.replicas, slowness{slowSync, slowSync})
		s.after(s.between(2*time.Second, 4*time.Second), s.cell.leader().crash)
		s.expectSteadyService(5*time.Second, s.setup.deadline)
	})
}

func TestSlowCheckpointsDelayNoOrder(t *testing.T) {
	play(t, slowDisksSetup(), func(s scene) {
		slowDown(s.cell.replicas, slowness{checkpoint: 5 * time.Second})
		s.expectSteadyService(15*time.Second, 700*ms)
	})
}

func TestACellWhoseDisksAreStuckSaysSoAndThenGoesOn(t *testing.T) {
	play(t, slowDisksSetup(), func(s scene) {
		o := s.placed(controlledDrug)
		s.wait(s.between(0, 300*ms))
		slowDown(s.cell.replicas, slowness{log: 14 * time.Second})
		s.wait(13 * time.Second)
		s.expectNoService()
		slowDown(s.cell.replicas, slowness{})
		s.awaitDispensed(o)
	})
}

func TestASystemThatLosesAReplyIsStillFoundOutOnSlowDisks(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		slowDown(s.cell.replicas, slowness{slowSync, slowSync})
		s.system("billing").lostReplies = 1
		o := s.placed(plainDrug)
		s.await("it is billed", func() bool { return s.performed("billing", o) == 1 })
		s.wait(time.Second)
		s.system("billing").lostReplies = 0
		s.await("the order is over", func() bool { return s.cell.furthest().InFlight() == 0 })
	})
}

func TestAPauseOfTheWholeCellPutsNoCallInDoubtAndNoSystemOnProbation(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.after(time.Second, func() {
			length := s.between(time.Second, 5*time.Second)
			for _, r := range s.cell.replicas {
				r.pause()
				s.after(length, r.resume)
			}
		})
		var watch func()
		watch = func() {
			e := s.cell.furthest()
			for _, system := range s.systems {
				if e.InDoubt() > 0 || e.Epoch(system.name).Health.Probation {
					s.fail("%d calls are in doubt, and %s has %v", e.InDoubt(), system, e.Epoch(system.name).Health)
				}
			}
			s.later(ms, watch)
		}
		watch()
		s.expectSteadyService(2*time.Second, 8*time.Second)
	})
}

func TestCheckpointsThatWereMergedLoseNothing(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		slowDown(s.cell.replicas, slowness{checkpoint: 4 * time.Second})
		s.wait(time.Second)
		for range 3 { // Each writes the patient's chart in another checkpoint.
			o := s.newOrderOf(5, 0, "ann", "c0", plainDrug)
			s.place(o)
			s.awaitDispensed(o)
			s.wait(time.Second)
		}
		s.wait(9 * time.Second)
		o := s.newOrderOf(6, 0, "ann", "c0", plainDrug)
		s.expectAnswer(o, s.cell.leader(), http.StatusOK)
		s.expect(o.record.State == pharmacy.Rejected, "the 21st dose of the day was %s", o.record.State)
	})
}

// A successor must sync the end of the log and then its own vote, which takes longer than Raft waits for it.
func TestALeaderWhoseZoneIsHalfCutOffGivesWayOnSlowDisks(t *testing.T) {
	t.Parallel()
	const sync = 600 * ms
	for name, strike := range map[string]func(s scene, zone, others []*replicaNode){
		"from the shims and a third voter": func(s scene, zone, others []*replicaNode) {
			s.part(processesOf(zone...), []*process{others[2].process, s.shim("cabinet-shim1").process})
		},
		"and leans on a suspect": func(s scene, zone, others []*replicaNode) {
			s.part(processesOf(zone...), processesOf(others[1:]...))
			zone[1].losePower()
			zone[1].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				replicas := s.cell.leaderFirst()
				slowDown(replicas, slowness{log: sync})
				strike(s, replicas[:2], replicas[2:])
				s.awaitSuccessor(replicas[0], 20*sync)
				s.wait(10 * sync)
				s.awaitDispensed(s.placed(plainDrug))
			})
		})
	}
}
