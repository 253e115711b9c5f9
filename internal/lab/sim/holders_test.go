package sim

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// These are about how machines hear of the holders, and about cells that have lost some of them.

// replaceTwoWhileOneIsOff needs a spare in z1 and one in z2, neither of which may take the fifth name. It returns the first five.
func (s scene) replaceTwoWhileOneIsOff() (first []*replicaNode) {
	first = slices.Clone(s.cell.replicas)
	first[4].crash()
	for _, r := range []*replicaNode{first[0], first[2]} {
		r.losePower()
		s.awaitHandover(r)
	}
	s.wait(time.Second)
	return first
}

func TestAReplicaThatMissedTwoHandoversServesWithTheTwoNewHolders(t *testing.T) {
	play(t, sparedSetup("z1", "z2"), func(s scene) {
		first := s.replaceTwoWhileOneIsOff()
		first[1].crash()
		first[3].crash()
		first[4].start()
		s.awaitDispensed(s.placed(plainDrug))
	})
}

// Only two of the cell's disks are lost, since the other two blank ones are of machines that it has replaced.
func TestMachinesThatKnowOfNoHandoverFormNoCell(t *testing.T) {
	play(t, sparedSetup("z1", "z2"), func(s scene) {
		first := s.replaceTwoWhileOneIsOff()
		o := s.placed(plainDrug)
		s.awaitDispensed(o)
		successors, holders := []*replicaNode{s.cell.replicas[0], s.cell.replicas[2]}, s.cell.holders
		mend := s.isolate(processesOf(successors...)...)
		for _, r := range first[:4] {
			r.host.takeFolder(0, blankDisk())
		}
		s.wait(100 * ms)
		s.loseEveryShimsMemory()
		for _, r := range first {
			r.start()
		}
		s.wait(10 * time.Second)
		for _, r := range first {
			s.expect(r.status().Leader == 0, "%s has a leader", r)
			s.expectAnswer(o, r, http.StatusServiceUnavailable)
		}
		mend()
		s.await("the true cell serves", func() bool { return successors[0].status().Serving })
		s.expectAnswer(o, successors[0], http.StatusOK)
		s.expectReleases(o, 1)
		s.expect(s.cell.holders == holders, "the holders went to {%v}", s.cell.holders)
	})
}

func TestMachinesThatKnowOfNoHandoverWaitForAFirstMachineToo(t *testing.T) {
	play(t, sparedSetup("z1", "z2"), func(s scene) {
		first := slices.Clone(s.cell.replicas)
		first[0].losePower()
		spare := s.awaitHandover(first[0])
		first[0].start()
		s.demandRest()
		first[4].crash()
		for _, r := range []*replicaNode{spare, first[2]} {
			r.losePower()
			s.awaitHandover(r)
		}
		o := s.placed(plainDrug)
		s.awaitDispensed(o)
		successors, blank := []*replicaNode{s.cell.replicas[0], s.cell.replicas[2]}, []*host{spare.host, first[1].host, first[2].host, first[3].host}
		for _, r := range successors {
			r.crash()
		}
		for _, h := range blank {
			h.takeFolder(0, blankDisk())
		}
		s.wait(100 * ms)
		s.loseEveryShimsMemory()
		for _, h := range append(blank, first[4].host) {
			h.running.start()
		}
		s.wait(10 * time.Second)
		s.expect(first[4].status().Leader == 0, "the five have a leader")
		for _, r := range successors {
			r.start()
		}
		s.await("the true cell serves", func() bool { return successors[0].status().Serving })
		s.expectAnswer(o, successors[0], http.StatusOK)
		s.expectReleases(o, 1)
	})
}

// putThreeOnOldDisks has an operator vouch for them. The other two are off, with an order that those lack.
func (s scene) putThreeOnOldDisks(witnessed bool) (restored, newer []*replicaNode) {
	restored, newer = slices.Clone(s.cell.replicas[:3]), slices.Clone(s.cell.replicas[3:])
	s.restoreAfterAnOrder(restored)
	s.cell.forget()
	for _, r := range newer {
		r.outlived = true
	}
	if s.wait(100 * ms); !witnessed {
		s.loseEveryShimsMemory()
	}
	startAndVouchFor(restored)
	return restored, newer
}

func TestAFencedCellHandsOverNoName(t *testing.T) {
	t.Parallel()
	s := atRest(t, sparedSetup("z4", "z5"))
	restored, _ := s.putThreeOnOldDisks(true)
	s.wait(5 * s.setup.replaceAfter)
	s.expect(restored[0].status().Halt == engine.Fenced, "the cell is not fenced")
	proposes := func(entry *raftpb.Entry) bool { return wire.HeaderOf(entry.Data).Holders != nil }
	s.expect(!slices.ContainsFunc(restored[0].disk.entries, proposes), "a handover was proposed")
	s.expectNoHandover()
}

func TestANewerDiskIsKeptThoughNothingFencesTheCellThatLacksIt(t *testing.T) {
	t.Parallel()
	s := atRest(t, sparedSetup("z4", "z5"))
	_, newer := s.putThreeOnOldDisks(false)
	for _, r := range newer {
		s.awaitHandover(r)
	}
	for _, r := range newer {
		r.start()
	}
	s.wait(5 * time.Second)
	for _, r := range newer {
		s.expect(r.host.running == r.host.idle && r.host.disk == r.id, "%s is not a spare that keeps its disk", r.host.Name)
	}
}

func TestHoldersThatTheLogLacksFenceTheCell(t *testing.T) {
	t.Parallel()
	s := atRest(t, sparedSetup("z4", "z5"))
	c, restored := s.cell, s.cell.replicas[:3]
	var backups []*disk
	for _, r := range restored {
		backups = append(backups, r.disk.clone())
	}
	lost := c.replicas[4]
	lost.losePower()
	s.awaitHandover(lost)
	s.wait(time.Second)
	for _, r := range c.replicas {
		r.losePower()
	}
	for i, r := range restored {
		r.host.takeFolder(r.id, backups[i])
	}
	c.forget()
	s.wait(100 * ms)
	s.loseEveryShimsMemory()
	startAndVouchFor(restored) // Only the idle spare remembers anything.
	s.await("the cell is fenced", func() bool { return restored[0].status().Halt == engine.Fenced })
}

func TestASpareOnAnOlderBuildHoldsBackTheRaiseOrGetsNoName(t *testing.T) {
	setup := calmSetup(twoVersions)
	setup.spareZones, setup.replaceAfter = []string{"z4"}, 2*time.Second
	setup.beginAt(twoVersions.App.Rules.Versions().Oldest)
	play(t, setup, func(s scene) {
		spare := s.cell.hosts[len(s.cell.hosts)-1]
		isRaised := func() bool {
			s.askForRaise(s.cell)
			s.wait(2 * time.Second)
			return s.cell.furthest().Version().GetRules() > 0
		}
		spare.idle.kill()
		s.installNewBuild()
		spare.build = s.upgrade.old
		spare.idle.start()
		s.demandRest()
		s.expect(!isRaised(), "the cell was raised beyond its spare")
		spare.idle.kill()
		s.wait(2 * time.Second)
		s.expect(isRaised(), "a silent spare held the raise back")

		spare.idle.start()
		lost := oneOf(s.random, s.cell.replicas...)
		lost.crash()
		s.wait(3 * s.setup.replaceAfter)
		s.expectNoHandover()
		s.installNewBuild()
		s.awaitHandover(lost)
	})
}

func TestALongElectionDoesNotDelayTheSpare(t *testing.T) {
	setup := sparedSetup("z4")
	setup.election, setup.silence, setup.call, setup.replaceAfter = 16*time.Second, 16*time.Second, 16*time.Second, 15*time.Second
	play(t, setup, func(s scene) {
		s.cell.leaderFirst()[1].crash()
		s.wait(setup.replaceAfter + 5*time.Second)
		s.expect(s.cell.holders != nil, "no spare has the name")
	})
}
