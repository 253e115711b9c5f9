package sim

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// restoreAfterAnOrder cuts the power of the whole cell, and gives some replicas the disks
// that they had before the order which it returns. They are not yet started.
func (s scene) restoreAfterAnOrder(restored []*replicaNode) *order {
	var backups []*disk
	for _, r := range restored {
		backups = append(backups, r.disk.clone())
	}
	o := s.placed(controlledDrug)
	s.awaitDispensed(o)
	s.wait(2 * time.Second) // Every replica writes a checkpoint that has the order.
	for _, r := range s.cell.replicas {
		r.losePower()
	}
	for i, r := range restored {
		r.disk, r.diskLost, r.passedAsCurrent = backups[i], true, false
	}
	return o
}

func startAndVouchFor(restored []*replicaNode) {
	for _, r := range restored {
		r.start()
		r.do(func() { _ = r.core.Vouch(replica.Word{}) })
	}
}

// loseEveryShimsMemory leaves a restored cell unable to tell that it has forgotten.
func (s scene) loseEveryShimsMemory() {
	for _, shim := range s.shims() {
		shim.forgetAll()
	}
}

func TestACellThatKeptOneDiskHasForgottenNothingAndIsNotFenced(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.restoreAfterAnOrder(s.cell.replicas[1:])
		s.start()
		s.demandRest()
		s.expectAnswer(o, s.cell.replicas[4], http.StatusOK)
		s.expectReleases(o, 1)
	})
}

func TestAReplicaThatReturnsToARestoredCellIsAWitnessAndThenStops(t *testing.T) {
	t.Parallel()
	s := atRest(t, defaultSetup())
	restored, survivor := s.cell.replicas[:3], s.cell.replicas[3]
	o := s.restoreAfterAnOrder(restored)
	s.cell.forget()
	survivor.outlived = true

	s.wait(100 * ms) // Or a message on its way would make a shim a witness again.
	s.loseEveryShimsMemory()
	startAndVouchFor(restored)
	s.await("the cell serves", func() bool { return restored[0].status().Serving })

	survivor.start()
	s.await("the survivor stops", func() bool {
		s.expect(!survivor.status().Serving, "the survivor serves")
		return !survivor.up
	})
	s.expect(errors.Is(survivor.stopped, replica.ErrOutlived), "it stopped with %v", survivor.stopped)
	seen := restored[0].status().Fence.GetTestimonies()
	s.expect(len(seen) == 1 && seen[0].Witness == "replica 4" && seen[0].Point.Position == o.record.Position, "the evidence is %v", seen)
	s.expectAnswer(o, restored[0], http.StatusServiceUnavailable)
	s.expectReleases(o, 1)
}

func TestACellThatStartsWaitsForASilentShimButNotForLong(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.shim("register-shim1").crash()
		for _, r := range s.cell.replicas {
			r.losePower()
			r.start()
		}
		r := s.cell.replicas[0]
		s.wait(2 * time.Second)
		s.expect(r.status().Halt == engine.CallingRoll && r.status().Role == replica.Recovering, "it is %+v", r.status())
		s.expectAnswer(s.order(plainDrug), r, http.StatusServiceUnavailable)
		s.wait(2 * time.Second)
		s.expectAnswer(s.order(plainDrug), r, http.StatusOK)
		for _, o := range s.jobs {
			s.place(o)
		}
	})
}

func TestAChangeOfLeaderWaitsForNoShim(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.shim("register-shim1").crash()
		calls := s.reached["roll called"]
		for range 2 {
			s.cell.leader().crash()
			s.awaitDispensed(s.placed(plainDrug))
		}
		s.expect(s.reached["roll called"] == calls, "a new leader called the roll")
	})
}

func TestACellThatHasForgottenASingleEntryIsFenced(t *testing.T) {
	t.Parallel()
	s := atRest(t, defaultSetup())
	s.wait(time.Second)

	// An idle cell has one entry for each tick.
	leader := s.cell.leader()
	awaitTick := func() {
		applied := leader.status().Applied
		s.await("the next tick", func() bool { return leader.status().Applied > applied })
		s.wait(70 * ms) // Every disk and shim hears of it.
		s.expect(leader.status().Applied == applied+1, "more than one entry was applied")
	}
	awaitTick()
	var backups []*disk
	for _, r := range s.cell.replicas {
		backups = append(backups, r.disk.clone())
	}
	awaitTick()

	for i, r := range s.cell.replicas {
		r.losePower()
		r.disk, r.diskLost, r.passedAsCurrent = backups[i], true, false
	}
	s.cell.forget()
	s.start()
	s.await("the cell is fenced", func() bool { return leader.status().Halt == engine.Fenced })
}

// waysToVouch start a replica that is down, with the operator's word for its disk.
var waysToVouch = map[string]func(*replicaNode){
	"while they run": func(r *replicaNode) {
		r.start()
		r.do(func() { _ = r.core.Vouch(replica.Word{}) })
	},
	"before they start": func(r *replicaNode) {
		r.marker = &wire.Marker{Incarnation: r.disk.head.Marker.Incarnation, Syncs: r.disk.head.Marker.Syncs, Vouched: true}
		r.start()
	},
}

func TestRestoredDisksThatAreVouchedForWinNoTermOfTheLostHistory(t *testing.T) {
	t.Parallel()
	for name, startVouched := range waysToVouch {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) { s.restoreBesideUnappliedEntries(startVouched) })
		})
	}
}

// restoreBesideUnappliedEntries has a survivor return with entries of the lost history that it
// has not applied, so that it knows of no fork.
func (s scene) restoreBesideUnappliedEntries(startVouched func(*replicaNode)) {
	replicas := s.cell.leaderFirst()
	restored, survivor := replicas[:3], replicas[3]
	survivor.slowness.checkpoint = time.Hour
	var backups []*disk
	for _, r := range restored {
		backups = append(backups, r.disk.clone())
	}
	restored[0].crash()
	s.awaitSuccessor(restored[0], time.Second)
	s.wait(time.Second)
	lostTerm := s.term()

	survivor.checkpointWrite, survivor.slowness = nil, slowness{}
	for _, r := range replicas {
		r.losePower()
	}
	s.wait(100 * ms) // Or a message on its way would make a shim a witness again.
	replicas[4].disk, replicas[4].diskLost, replicas[4].passedAsCurrent = blankDisk(), true, false
	s.cell.forget()
	s.loseEveryShimsMemory()
	for i, r := range restored {
		r.disk, r.diskLost, r.passedAsCurrent = backups[i], true, false
		s.cell.inherit(backups[i])
		startVouched(r)
	}
	s.await("the cell serves", func() bool { return restored[0].status().Serving })
	s.awaitDispensed(s.placed(plainDrug))
	s.wait(2 * time.Second)

	survivor.start()
	s.await("the survivor serves", func() bool { return survivor.status().Serving })
	s.wait(2 * time.Second) // Its checkpoints are compared with the others'.
	s.expect(s.term() > lostTerm, "term %d was won twice", lostTerm)
}

func TestANeedlessVouchDeposesNoLeader(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		r, term := s.cell.leaderFirst()[1], s.term()
		r.losePower()
		r.drag.late = 100 * ms // It hears its peers long before its rejoin is committed.
		r.start()
		s.await("it has a leader", func() bool { return r.status().Leader != 0 })
		s.wait(30 * ms)
		s.expect(!r.status().Trusted, "it needs no vouch")
		r.vouch()
		s.wait(time.Second)
		s.expect(s.reached["replica trusted by a vouch"] == 1 && s.term() == term, "the term rose from %d to %d", term, s.term())
	})
}

// One seed gives two worlds the same past, so the second is the first as it was restored with its memory.
func TestMachinesThatAreRestoredWithTheirMemoryAreFencedThoughTheirLogHasOutgrownTheLostOne(t *testing.T) {
	t.Parallel()
	lost := atRest(t, defaultSetup())
	lost.awaitDispensed(lost.placed(plainDrug))
	lost.wait(time.Second)

	s := atRest(t, defaultSetup())
	s.cell.restored, s.cell.forgetful = true, true
	for _, shim := range s.shims() {
		shim.crash()
		shim.memory = lost.shim(shim.name).memory
	}
	s.wait(40 * time.Second) // The hash that counts is by now in the table.
	seen, now := s.shims()[0].memory[0].Point, s.cell.furthest().Point()
	s.expect(seen.Stretch == now.Stretch && seen.Index < now.Index, "a shim has seen %v, and the cell is at %v", seen, now)
	s.start()
	s.await("the cell is fenced", func() bool { return s.cell.leader().status().Halt == engine.Fenced })
}
