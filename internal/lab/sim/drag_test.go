package sim

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

// layOutZones returns the replica that shares its zone with the shims.
func (s scene) layOutZones() (besideShims *replicaNode) {
	s.layOut(nearZones)
	return s.cell.replicas[4]
}

// term is the highest that any replica has reached.
func (s scene) term() (term uint64) {
	for _, r := range s.cell.replicas {
		term = max(term, r.status().Term)
	}
	return term
}

func (s scene) expectNoChangeOfLeader(duration time.Duration) {
	s.t.Helper()
	term := s.term()
	s.wait(duration)
	s.expect(s.term() == term, "the term rose from %d to %d", term, s.term())
}

// expectAvoided wants the replica to give that reason, and no other replica to give any.
func (s scene) expectAvoided(slow *replicaNode, why string) {
	s.t.Helper()
	for _, r := range s.cell.replicas {
		status := r.status()
		s.expect(status.Serving && (r == slow && status.Slow == why || r != slow && status.Slow == ""), "%s has %+v", r, status)
	}
}

// teachPatience makes the followers learn to wait for their leader.
func (s scene) teachPatience(leader *replicaNode) {
	s.t.Helper()
	for _, stall := range []time.Duration{70 * ms, 130 * ms, 250 * ms} {
		leader.pause()
		s.wait(stall)
		leader.resume()
		s.wait(60 * ms)
	}
	s.expect(s.cell.leader() == leader, "it lost the lead too soon to show anything")
}

func (s scene) awaitSuccessor(former *replicaNode, limit time.Duration) {
	s.t.Helper()
	began := s.now
	s.expect(s.until(limit, func() bool { return s.cell.leader() != nil && s.cell.leader() != former }), "%s has no successor after %v", former, limit)
	s.t.Logf("the lead moved after %v", s.now-began)
}

func TestTheLeadAndTheClientsLeaveASlowReplica(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		drag drag
		disk slowness
		why  string
	}{
		"late packets":   {drag: drag{late: 20 * ms}, why: replica.SlowAnswers},
		"slow processor": {drag: drag{stall: 40 * ms}, why: replica.SlowAnswers},
		"slow disk":      {disk: slowness{log: 100 * ms}, why: replica.SlowDisk},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				slow := s.cell.leader()
				slow.drag, slow.slowness = test.drag, test.disk
				s.awaitSuccessor(slow, 1500*ms)
				s.wait(100 * ms)
				s.expectAvoided(slow, test.why)
				s.expectNoChangeOfLeader(15 * time.Second)
				s.expectAvoided(slow, test.why)

				slow.drag, slow.slowness = drag{}, slowness{}
				s.expectNoChangeOfLeader(10 * time.Second)
				s.expectAvoided(nil, "")
			})
		})
	}
}

func TestASlowFollowerIsAvoidedOnlyWhileThreeOthersAreReady(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		slow := replicas[1]
		slow.drag.late = 50 * ms
		s.expectNoChangeOfLeader(1500 * ms)
		s.expectAvoided(slow, replica.SlowAnswers)

		replicas[2].crash()
		replicas[3].crash()
		s.wait(time.Second)
		s.expect(slow.status().Slow == "", "one of the last three has %+v", slow.status())
	})
}

// A replica whose disk crawls refuses its clients. One that is short of processor time can still serve them.
func TestAFollowerThatStallsDuringItsSyncsDoesNotBlameItsDisk(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		slow := s.cell.leaderFirst()[1]
		slow.drag.stall, slow.slowness.log = s.setup.election, 2*slice
		s.expect(!s.until(10*time.Second, func() bool { return slow.status().Crawling }), "%s has %+v", slow, slow.status())
		s.expect(slow.status().Slow == replica.SlowAnswers, "%s has %+v", slow, slow.status())
	})
}

func TestALeaderThatIsCutOffIsSoonReplaced(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]func(s scene, p *process){
		"silent": func(s scene, p *process) { s.isolate(p) },
		"mute":   func(s scene, p *process) { s.cut([]*process{p}, s.allBut(p)) },
		"deaf":   func(s scene, p *process) { s.cut(s.allBut(p), []*process{p}) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				leader := s.cell.leader()
				cutOff(s, leader.process)
				s.awaitSuccessor(leader, 200*ms)
			})
		})
	}
}

func TestAStallOfEveryReplicaAtOnceChangesNoLeader(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		for range 10 {
			for _, r := range s.cell.replicas {
				r.pause()
				s.after(s.between(200*ms, 220*ms), r.resume)
			}
			s.expectNoChangeOfLeader(time.Second)
		}
	})
}

func TestJitterEverywhereMovesNothing(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		for _, p := range s.processes {
			p.drag.jitter = 30 * ms
		}
		s.expectNoChangeOfLeader(time.Minute)
		s.expectAvoided(nil, "")
	})
}

func TestTheLeadSettlesBesideTheShims(t *testing.T) {
	setup := defaultSetup()
	setup.hop = 200 * us
	play(t, setup, func(s scene) {
		best := s.layOutZones()
		s.wait(6 * time.Second)
		s.expect(s.cell.leader() == best, "%s leads", s.cell.leader())
		s.expectNoChangeOfLeader(20 * time.Second)
		s.expectAvoided(nil, "")
	})
}

func TestALeaderThatTurnsSlowJustAfterItTookTheLeadLosesItAsSoonAsAnyOther(t *testing.T) {
	setup := defaultSetup()
	setup.hop = 200 * us
	play(t, setup, func(s scene) {
		if best := s.cell.replicas[4]; s.cell.leader() == best {
			mend := s.isolate(best.process)
			s.awaitSuccessor(best, time.Second)
			mend()
			s.wait(time.Minute) // That change of leader is forgotten.
		}
		best := s.layOutZones()
		s.expect(s.cell.leader() != best, "it led from the start, which shows nothing")
		s.expect(s.until(6*time.Second, func() bool { return s.cell.leader() == best }), "%s leads", s.cell.leader())
		best.drag.late = 20 * ms
		s.awaitSuccessor(best, 1500*ms)
	})
}

func TestTheLeadMovesOnlyOnceWhenItIsLeadingThatMakesAReplicaSlow(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		var burden func()
		burden = func() {
			for _, r := range s.cell.replicas {
				if r.drag = (drag{}); r == s.cell.leader() {
					r.drag.late = 20 * ms
				}
			}
			s.later(10*ms, burden)
		}
		burden()
		s.wait(2 * time.Second)
		s.expectNoChangeOfLeader(time.Minute)
	})
}

func TestAFollowerThatLosesPacketsIsAvoided(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		lossy := s.cell.leaderFirst()[1]
		lossy.drag.resent = 0.05
		s.expectNoChangeOfLeader(8 * time.Second)
		s.expectAvoided(lossy, replica.SlowAnswers)
	})
}

func TestALeaderThatWakesJustInTimeToStopEachElectionLosesTheLead(t *testing.T) {
	setup := defaultSetup()
	setup.hop = 10 * ms
	play(t, setup, func(s scene) {
		slow := s.cell.leader()
		s.teachPatience(slow)
		slow.drag.stall = s.setup.election - slice
		s.awaitSuccessor(slow, 2*time.Second)
	})
}

// It is heard again before any follower's turn to campaign, but is never awake for long enough to
// tick. After many changes of leader it is slow to hand over, and by then no peer is ready to be its rival.
func TestALeaderThatStallsForJustOverAnElectionTimeoutGivesUpTheLead(t *testing.T) {
	setup := defaultSetup()
	setup.hop, setup.sync = 10*ms, 20*ms
	play(t, setup, func(s scene) {
		for range 6 {
			former := s.cell.leader()
			former.pause()
			s.awaitSuccessor(former, 3*time.Second)
			former.resume()
			s.wait(time.Second)
		}
		slow := s.cell.leader()
		s.teachPatience(slow)
		slow.drag.stall = s.setup.election + 2*ms
		s.awaitSuccessor(slow, 3*time.Second)
	})
}

func TestARunOfSlowishSyncsMovesTheLeadOnlyIfNoneIsQuick(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		leader := s.cell.leader()
		for range 5 {
			leader.slowness.log = 6 * ms
			s.expectNoChangeOfLeader(1200 * ms)
			leader.slowness.log = 0
			s.expectNoChangeOfLeader(250 * ms)
		}
		leader.slowness.log = 6 * ms
		s.awaitSuccessor(leader, 4500*ms)
	})
}

// The simulator's own check of the cell's time judges this, as the links mend.
func TestNoTaskAgesWhenLinksMendThatWereSlowSinceAPowerCut(t *testing.T) {
	t.Parallel()
	const delay = 900 * ms
	for name, crashes := range map[string]bool{"under one leader": false, "between two": true} {
		t.Run(name, func(t *testing.T) {
			setup := defaultSetup()
			setup.patientClients = true
			play(t, setup, func(s scene) {
				for _, p := range s.processes {
					p.drag.late = delay
				}
				for _, r := range s.cell.replicas {
					r.losePower()
					r.start()
				}
				s.wait(30 * time.Second)
				s.expectOrdersServed(2)
				for _, p := range s.processes {
					p.drag.late = 0
				}
				if crashes {
					s.cell.leader().crash()
				}
				s.wait(10 * time.Second)
				s.expect(s.cell.time.lead > -2*delay-200*ms, "the cell's time is off by %v", s.cell.time.lead)
			})
		})
	}
}
