package sim

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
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
	w := newWorld(1, defaultSetup(), nil)
	s := scene{w, t, w.cells[0]}
	w.start()
	w.demandRest()
	restored, survivor := s.cell.replicas[:3], s.cell.replicas[3]
	o := s.restoreAfterAnOrder(restored)
	s.cell.forget()
	survivor.outlived = true

	// With every shim's disk lost too, the cell can't tell.
	for _, shim := range s.shims() {
		shim.crash()
		shim.memory = nil
		shim.start()
	}
	for _, r := range restored {
		r.start()
		r.do(func() { _ = r.core.Vouch() })
	}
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
	w := newWorld(1, defaultSetup(), nil)
	s := scene{w, t, w.cells[0]}
	w.start()
	w.demandRest()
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
