package sim

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

func (s scene) waitingForABuild() int {
	return s.cell.count(func(r *replicaNode) bool { return r.status().Halt == replica.HaltBuild })
}

func TestANewBuildTakesOverFromOneThatWasKilledWithOrdersInFlight(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		finished := s.placed(plainDrug)
		s.awaitDispensed(finished)
		for range 2 {
			inFlight := s.placed(controlledDrug)
			s.await("its dose is released", func() bool { return s.performed("cabinet", inFlight) == 1 })
			s.crashWithAnEntryThatNobodyApplied()
			s.startAllOn(s.newBuild(false))
			s.awaitDispensed(inFlight)
		}
		s.expectStillDispensed(finished)
	})
}

// crashWithAnEntryThatNobodyApplied is what rules that never return come to.
func (s scene) crashWithAnEntryThatNobodyApplied() {
	s.await("three have synced an entry that nobody has applied", func() bool {
		var applied uint64
		for _, r := range s.cell.replicas {
			applied = max(applied, r.status().Applied)
		}
		return s.cell.count(func(r *replicaNode) bool { return r.disk.head.GetLastIndex() > applied }) >= 3
	})
	for _, r := range s.cell.replicas {
		r.crash()
	}
}

var waysToLoseANote = map[string]func(*replicaNode){
	"by a power cut": (*replicaNode).losePower,
	"with the machine": func(r *replicaNode) {
		r.losePower()
		r.swapDisk(blankDisk()) // A third disk is spared, or the log would be lost too.
	},
}

// The simulator can't hang, so rules that never return are an old build that never runs again.
func TestAMendedBuildTakesOverThoughTwoNotesWereLostAfterTheRulesHung(t *testing.T) {
	t.Parallel()
	for name, forget := range waysToLoseANote {
		for _, lost := range []int{1, 2} {
			t.Run(fmt.Sprint(lost, " ", name), func(t *testing.T) {
				play(t, defaultSetup(), func(s scene) {
					finished := s.placed(plainDrug)
					s.awaitDispensed(finished)
					s.crashWithAnEntryThatNobodyApplied()
					for _, r := range shuffled(s.random, s.cell.replicas)[:lost] {
						forget(r)
					}
					s.startAllOn(s.newBuild(false))
					s.awaitDispensed(s.placed(plainDrug))
					s.expectStillDispensed(finished)
				})
			})
		}
	}
}

// Those three could have answered a client by themselves.
func TestNoBuildTakesOverWhileThreeReplicasCannotSayHowFarTheyActed(t *testing.T) {
	t.Parallel()
	for name, forget := range waysToLoseANote {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) { s.expectNoTakeover(s.cell.replicas[:3], forget) })
		})
	}
}

// It may be running the old build.
func TestNoBuildTakesOverWhileOneReplicaIsCutOff(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.expectNoTakeover(s.cell.replicas[:1], func(r *replicaNode) { s.isolate(r.process) })
	})
}

func (s scene) expectNoTakeover(struck []*replicaNode, strike func(*replicaNode)) {
	s.awaitDispensed(s.placed(plainDrug))
	s.crashWithAnEntryThatNobodyApplied()
	for _, r := range struck {
		strike(r)
	}
	for range 2 { // By the second start they may have markers again.
		s.startAllOn(s.newBuild(false))
		for _, r := range struck {
			r.vouch() // That says nothing of how far it had acted.
		}
		s.wait(5 * time.Second)
		s.expectNoService()
		s.expect(s.waitingForABuild() >= replica.Size-len(struck), "%d replicas say that they wait for a build", s.waitingForABuild())
	}
}

// The audit and the digests of the checkpoints show whether two builds decided one entry. Here the old
// one comes back at each moment of a takeover.
func TestReplicasThatGoBackToTheOldBuildDuringATakeoverAgreeWithTheRest(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.placed(controlledDrug)
		s.crashWithAnEntryThatNobodyApplied()
		s.startAllOn(s.newBuild(false))
		s.wait(s.between(400*ms, 1200*ms))
		for _, r := range shuffled(s.random, s.cell.replicas)[:3] {
			r.crash()
			r.build = s.builds[0]
			r.start()
		}
		s.awaitDispensed(o)
	})
}

// A replica that waits for a build goes back to it, which would break off its snapshot and undo its upgrade.
func TestAReplicaThatMissedAnUpgradeWaitsForItsSnapshotAndNotForTheOldBuild(t *testing.T) {
	play(t, shortLogSetup(), func(s scene) {
		replicas, next := s.cell.leaderFirst(), s.newBuild(false)
		late := replicas[4]
		s.await("its log goes beyond its checkpoint", func() bool {
			return late.disk.head.LastIndex > late.disk.checkpoint.GetIndex()+2 && late.checkpointWrite == nil
		})
		late.crash()
		for _, r := range replicas[:4] {
			r.crash()
			r.build = next
			r.start()
			s.wait(2 * time.Second)
		}

		// The simulator's snapshots are quick, so this one gets a late start.
		reconnect := s.isolate(late.process)
		late.build = next
		late.start()
		s.wait(time.Second)
		reconnect()
		s.await("it has a leader", func() bool { return late.status().Leader != 0 })
		s.wait(50 * ms)
		s.expect(late.installs == 0, "its snapshot has already come")
		s.expect(late.status().AwaitedBuild == 0, "it waits for the old build")
		s.demandRest()
	})
}

func TestAMendedBuildTakesOverAfterARebootOnceTheDisksThatWereStuckAreVouchedFor(t *testing.T) {
	t.Parallel()
	for name, startVouched := range waysToVouch {
		for _, rebooted := range []int{3, replica.Size} {
			t.Run(fmt.Sprint(rebooted, " ", name), func(t *testing.T) {
				play(t, defaultSetup(), func(s scene) {
					finished := s.placed(plainDrug)
					s.awaitDispensed(finished)
					s.crashWithAnEntryThatNobodyApplied()
					for _, r := range s.cell.replicas[:rebooted] {
						r.disk.lasting = r.acted
						r.losePower()
					}
					s.startAllOn(s.newBuild(false))
					s.wait(3 * time.Second)
					s.expectNoService() // The disks could be copies from an earlier time that they were stuck.
					for _, r := range s.cell.replicas[:rebooted] {
						r.crash()
						startVouched(r)
					}
					s.awaitDispensed(s.placed(plainDrug))
					s.expectStillDispensed(finished)
				})
			})
		}
	}
}
