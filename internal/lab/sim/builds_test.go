package sim

import (
	"math"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

// stopAll stops every replica cleanly, all at once.
func (s scene) stopAll() {
	s.t.Helper()
	for _, r := range s.cell.replicas {
		r.stopCleanly(r.crash)
	}
	s.await("all have stopped", func() bool { return s.cell.count(func(r *replicaNode) bool { return r.up }) == 0 })
}

func (s scene) startAllOn(b *build) {
	for _, r := range s.cell.replicas {
		r.crash()
		r.build = b
		r.start()
	}
}

// expectStillDispensed sends a finished order again. The audit compares the answers.
func (s scene) expectStillDispensed(o *order) {
	s.t.Helper()
	o.final = false
	s.place(o)
	s.awaitDispensed(o)
}

func TestACellThatCrashedWaitsForItsBuildAndRewritesNoOrder(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		// No checkpoint may cover the order, or the new build would rightly take over without replaying it.
		for _, r := range s.cell.replicas {
			r.slowness.checkpoint = time.Hour
		}
		o := s.placed(plainDrug)
		s.awaitDispensed(o)
		for _, r := range s.cell.replicas {
			r.checkpointWrite, r.slowness = nil, slowness{}
		}

		stricter := s.newBuild(true)
		s.startAllOn(stricter)
		s.wait(5 * time.Second)
		s.expectNoService()
		for _, r := range s.cell.replicas {
			s.expect(r.refusedBuild || r.status().Halt == replica.HaltBuild, "%s does not say why: %+v", r, r.status())
			if r.up {
				s.expectAnswer(o, r, http.StatusServiceUnavailable)
			}
		}

		// The operator does as the replicas ask.
		s.startAllOn(s.builds[0])
		s.demandRest()
		s.stopAll()
		s.startAllOn(stricter)
		s.demandRest()
		s.expectStillDispensed(o)
	})
}

func TestACellThatIsStoppedCleanlyStartsOnOtherRules(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(scene){
		"all at once": scene.stopAll,
		"one by one": func(s scene) {
			for _, r := range s.cell.leaderFirst() {
				r.stopCleanly(r.crash)
				s.await("it has stopped", func() bool { return !r.up })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				o := s.placed(plainDrug)
				s.awaitDispensed(o)
				stop(s)

				s.startAllOn(s.newBuild(true))
				s.demandRest()
				s.expectStillDispensed(o)
				s.awaitDispensed(s.placed(plainDrug))
			})
		})
	}
}

func TestRulesThatWouldRejectAnOrderWhoseDoseIsOutDoNotStart(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.system("billing").lostReplies = 1
		o := s.placed(plainDrug)
		s.await("it has been billed", func() bool { return s.performed("billing", o) == 1 })
		position := s.cell.leader().engine().LastPosition()
		s.stopAll()

		stricter := s.newBuild(false)
		stricter.rejects[o.ID] = position
		s.startAllOn(stricter)
		for _, r := range s.cell.replicas {
			s.expect(r.refusedBuild, "%s has started", r)
		}

		s.system("billing").lostReplies = 0
		s.startAllOn(s.builds[0])
		s.awaitDispensed(o)
	})
}

func TestAReplicaWithOtherRulesStopsBeforeItAnswersAndKeepsItsDisk(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		upgraded := s.cell.leaderFirst()[1]
		upgraded.crash()
		o := s.placed(plainDrug)
		s.awaitDispensed(o)

		upgraded.build = s.newBuild(true)
		upgraded.start()
		s.await("it stops", func() bool { return upgraded.refusedBuild })

		upgraded.build = s.builds[0]
		upgraded.start()
		s.demandRest()
		s.expectAnswer(o, upgraded, http.StatusOK)
	})
}

func TestACellIsKilledOntoANewBuildOneReplicaAtATimeAndFailsNoOrder(t *testing.T) {
	setup := defaultSetup()
	setup.minority = true
	play(t, setup, func(s scene) {
		next := s.newBuild(false)
		for _, r := range s.cell.leaderFirst() {
			o := s.placed(controlledDrug)
			s.wait(s.between(0, 300*ms))
			r.crash()
			r.build = next
			r.start()
			s.awaitDispensed(o)
			s.demandRest()
		}
	})
}

func TestAReplicaThatIsStoppedCleanlyLeavesNoFinishedOrderForNewRulesToJudge(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		// The order is in flight at a checkpoint, and ends before the next.
		s.system("billing").pause()
		o := s.placed(plainDrug)
		s.wait(2 * time.Second)
		s.system("billing").resume()
		s.awaitDispensed(o)
		upgraded := s.cell.leaderFirst()[1]
		s.await("it has heard that the order ended", func() bool { return upgraded.engine().InFlight() == 0 })
		upgraded.stopCleanly(upgraded.crash)
		s.await("it has stopped", func() bool { return !upgraded.up })

		upgraded.build = s.newBuild(true)
		upgraded.start()
		s.wait(time.Second)
		s.expect(upgraded.status().Serving, "it does not serve: %v", upgraded.stopped)
	})
}

func TestACellThatIsStoppedCleanlyFirstFinishesTheOrdersInFlight(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.system("billing").pause()
		o := s.placed(plainDrug)
		s.await("its dose is released", func() bool { return s.performed("cabinet", o) == 1 })
		position := s.cell.leader().engine().LastPosition()
		s.after(500*ms, s.system("billing").resume)
		s.stopAll()

		stricter := s.newBuild(false)
		stricter.rejects[o.ID] = position
		s.startAllOn(stricter)
		s.expect(s.cell.count(func(r *replicaNode) bool { return r.refusedBuild }) == 0, "the new rules did not start")
		s.awaitDispensed(o)
	})
}

// upgradeAllButADeafReplica kills the other four, and after the pause starts them on a new build.
// It returns a test of whether they all say that they wait for the old one.
func (s scene) upgradeAllButADeafReplica(pause time.Duration) (halted func() bool) {
	s.awaitDispensed(s.placed(plainDrug))
	deaf, others := s.cell.replicas[0], s.cell.replicas[1:]
	s.cut(s.allBut(deaf.process), processesOf(deaf))
	s.wait(2 * time.Second)
	// A replica whose checkpoint is at the end of the log has nothing to replay, and needs no old build.
	s.await("every log goes on beyond the checkpoints", func() bool {
		shortest, checkpoint := uint64(math.MaxUint64), uint64(0)
		for _, r := range others {
			shortest, checkpoint = min(shortest, r.disk.head.GetLastIndex()), max(checkpoint, r.disk.checkpoint.GetIndex())
			if write := r.checkpointWrite; write != nil {
				checkpoint = max(checkpoint, write.Checkpoint.Index)
			}
		}
		return checkpoint < shortest
	})

	next := s.newBuild(false)
	for _, r := range others {
		r.crash()
	}
	s.wait(pause)
	for _, r := range others {
		r.build = next
		r.start()
	}
	return func() bool {
		return s.cell.count(func(r *replicaNode) bool { return r.status().Halt == replica.HaltBuild }) == len(others)
	}
}

func TestACellSaysThatItWaitsForABuildWhoseOnlyReplicaHearsNobody(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.await("the others halt", s.upgradeAllButADeafReplica(10*ms))
	})
}

// A heartbeat that is still on its way brings the old build's digest, and may end the need to wait.
func TestACellThatIsUpgradedAtOnceEitherServesOrSaysThatItWaits(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		halted := s.upgradeAllButADeafReplica(0)
		o := s.placed(plainDrug)
		s.await("the others halt or serve", func() bool { return halted() || o.final })
		if !halted() {
			s.awaitDispensed(o)
		}
	})
}

func TestALeaderThatIsBehindTheOnePeerWithADigestCatchesUp(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas, next := s.cell.leaderFirst(), s.newBuild(false)
		ahead := replicas[4]
		ahead.crash()
		ahead.build = next
		ahead.start()
		s.wait(time.Second)
		s.await("it has applied the whole log, and no checkpoint has", func() bool {
			applied := ahead.status().Applied
			return s.cell.count(func(r *replicaNode) bool {
				return r.disk.head.LastIndex == applied && r.disk.checkpoint.GetIndex() < applied && r.logWrite == nil && r.checkpointWrite == nil
			}) == len(replicas)
		})
		reconnect := s.isolate(ahead.process)
		for _, r := range replicas[:4] {
			r.crash()
			r.build, r.acted = next, nil
		}
		s.wait(s.setup.hop) // A heartbeat that is still on its way would bring them the digest.
		for _, r := range replicas[:4] {
			r.start()
		}
		s.await("a leader waits for the old build", func() bool { return s.cell.leader() != nil && s.cell.leader().status().AwaitedBuild != 0 })
		reconnect()
		s.await("all five serve", func() bool {
			return s.cell.count(func(r *replicaNode) bool { return r.status().Serving && r.build == next }) == len(replicas)
		})
	})
}
