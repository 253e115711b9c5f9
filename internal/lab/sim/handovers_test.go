package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/workload"
)

func hasSpares(s setup) bool { return s.spareZones != nil }

func restoresWithSpares(s setup) bool { return hasSpares(s) && s.restore }

// sweepAmong plays only the seeds that draw such a setup.
func sweepAmong(t *testing.T, kind string, count int, load *workload.Workload, wanted func(setup) bool) {
	t.Parallel()
	reached := sweepFresh(t, kind, count, func(seed uint64) Result {
		// Each seed has a stretch of its own to look in.
		for seed *= 1 << 10; !wanted(drawSetup(load, seed)); seed++ {
		}
		return Run(load, seed, nil)
	})
	t.Logf("they reached:\n%v", reached)
}

func TestFreshSeedsWithSpares(t *testing.T) {
	sweepAmong(t, "with spares", *seeds/4, pharmacysim.Workload, hasSpares)
}

func TestFreshSeedsWithSparesAndRestores(t *testing.T) {
	sweepAmong(t, "with spares", *seeds/16, pharmacysim.Workload, restoresWithSpares)
}

func TestFreshSeedsWithSparesAndUpgrades(t *testing.T) {
	sweepAmong(t, "versions with spares", *seeds/16, twoVersions, func(s setup) bool { return hasSpares(s) && s.upgradeFrom != nil })
}

func sparedSetup(zones ...string) setup {
	s := defaultSetup()
	s.spareZones, s.replaceAfter = zones, 2*time.Second
	return s
}

func (s scene) awaitHandover(of *replicaNode) *replicaNode {
	s.t.Helper()
	s.await(of.name+" has a successor that has caught up", func() bool {
		return s.cell.replicas[of.id-1] != of && !s.cell.seating(s.cell.holders).CatchingUp(of.id)
	})
	return s.cell.replicas[of.id-1]
}

func (s scene) expectNoHandover() {
	s.t.Helper()
	s.expect(s.cell.holders == nil, "a name was handed over: %v", s.cell.holders)
}

func TestAMachineThatIsOnlySlowKeepsItsName(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		r := oneOf(s.random, s.cell.replicas...)
		r.slowDisk, r.slowEngine = 5*time.Second, 5*time.Second
		for range 6 {
			s.placed(plainDrug)
			r.pause()
			s.wait(s.setup.replaceAfter * 3 / 4)
			r.resume()
			s.wait(50 * ms)
		}
		s.expectNoHandover()
	})
}

func TestTheEndOfAnOutageReplacesNobody(t *testing.T) {
	play(t, sparedSetup("z4", "z5"), func(s scene) {
		var mends []func()
		for _, r := range shuffled(s.random, s.cell.replicas) {
			mends = append(mends, s.isolate(r.process))
		}
		s.wait(5 * s.setup.replaceAfter)
		for _, mend := range mends {
			mend()
			s.wait(s.setup.replaceAfter / 5)
		}
		s.awaitDispensed(s.placed(plainDrug))
		s.expectNoHandover()
	})
}

// Three machines that reach each other are only two names.
func TestAMachineAndItsSuccessorAreOneVote(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		replicas := shuffled(s.random, s.cell.replicas)
		old := replicas[0]
		old.pause()
		successor := s.awaitHandover(old)
		s.awaitDispensed(s.placed(plainDrug))
		replicas[1].crash()
		replicas[2].crash()
		s.isolate(old.process, replicas[3].process, successor.process)
		old.resume()
		o := s.order(plainDrug)
		for _, r := range []*replicaNode{old, successor} {
			s.put(o, r, time.Second, func() {})
		}
		s.wait(3 * time.Second)
		s.expectReleases(o, 0)
		s.expect(!successor.status().Serving && !replicas[3].status().Serving, "two names serve")
		s.place(o)
	})
}

func TestAMachineTakesItsNameBackIfItsSuccessorIsLostFirst(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		old := oneOf(s.random, s.cell.replicas...)
		disk := old.disk
		old.crash()
		s.await("its name is handed over", func() bool { return s.cell.holders != nil })
		s.cell.hosts[len(s.cell.hosts)-1].running.kill()
		old.start()
		s.await("it serves again", func() bool { return s.cell.replicas[old.id-1] == old && old.status().Serving })
		s.expect(old.disk == disk, "it erased its disk")
		s.awaitDispensed(s.placed(plainDrug))
	})
}

// returnsAsItsNameIsProposed has a holder come back while only two disks have the entry that takes its name.
// The two that lag hear neither those three, nor the others that are given.
func (s scene) returnsAsItsNameIsProposed(unheard ...*process) (knowing, lagging []*replicaNode, mend func()) {
	replicas, spare := s.cell.leaderFirst(), s.cell.hosts[len(s.cell.hosts)-1].idle
	knowing, old, lagging := replicas[:2], replicas[2], replicas[3:]
	spare.kill()
	returns := s.isolate(old.process)
	s.wait(2 * s.setup.replaceAfter)
	mend = s.cut(append(processesOf(replicas[:3]...), unheard...), processesOf(lagging...))
	spare.start()
	s.placed(plainDrug)
	s.await("the handover is proposed", func() bool {
		return slices.ContainsFunc(knowing[1].disk.entries, func(e *raftpb.Entry) bool { return wire.HeaderOf(e.Data).Holders != nil })
	})
	returns()
	s.wait(2 * time.Second)
	return knowing, lagging, mend
}

// emptyDisks does so even if a spare is catching up, which a storm counts as one of its two lost disks.
func emptyDisks(replicas []*replicaNode) {
	for _, r := range replicas {
		r.crash()
		r.disk, r.diskLost, r.passedAsCurrent = blankDisk(), true, false
		r.host.takeDisk(r.disk)
		r.start()
	}
}

func TestAHandoverForgetsNothingThoughTheTwoDisksThatHadItAreLost(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		knowing, _, mend := s.returnsAsItsNameIsProposed()
		mend()
		emptyDisks(knowing)
		s.awaitDispensed(s.placed(plainDrug))
	})
}

// The two that lag would otherwise hear of a handover from the spare, which could then copy the log in time.
func TestAHandoverForgetsNothingThoughItsSpareIsUnheardToo(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		knowing, _, mend := s.returnsAsItsNameIsProposed(s.cell.hosts[len(s.cell.hosts)-1].idle)
		mend()
		emptyDisks(knowing)
		s.awaitDispensed(s.placed(plainDrug))
	})
}

// The order and the handover are on three disks, and the spare's is blank.
func TestNothingIsForgottenThoughTwoDisksAreLostBeforeASpareHasCaughtUp(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		replicas := s.cell.leaderFirst()
		old, lagging, spare := replicas[3], replicas[4], s.cell.hosts[len(s.cell.hosts)-1]
		old.crash()
		s.wait(s.setup.replaceAfter / 2)
		mend := s.isolate(lagging.process)
		s.await("its name is handed over", func() bool { return s.cell.holders != nil })
		spare.running.kill()
		s.awaitDispensed(s.placed(plainDrug))
		emptyDisks(replicas[:2])
		mend()
		spare.running.start()
		s.awaitDispensed(s.placed(plainDrug))
	})
}

// Three replicas are trusted, but one of them can't help to commit the next entry.
func TestAHandoverEndsThoughTheTwoDisksThatLackedItAreLost(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		_, lagging, mend := s.returnsAsItsNameIsProposed()
		mend()
		emptyDisks(lagging)
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestALeaderThatLeansOnAMachineThatIsLosingItsNameGivesWay(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		knowing, lagging, mend := s.returnsAsItsNameIsProposed()
		mend()
		s.part(processesOf(knowing[0]), processesOf(lagging...))
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestAMachineThatOneReplicaHearsNowAndThenKeepsItsName(t *testing.T) {
	play(t, sparedSetup("z4"), func(s scene) {
		replicas := s.cell.leaderFirst()
		r, listener := replicas[1], replicas[2]
		s.part([]*process{r.process}, s.allBut(r.process, listener.process))
		for range 4 {
			r.pause()
			s.wait(s.setup.replaceAfter * 3 / 4)
			r.resume()
			s.wait(100 * ms)
		}
		s.expectNoHandover()
	})
}
