package sim

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
)

// A cell is restored, and later restored again. One backup is then from the time that the first restore lost.
func TestOfDisksFromTwoHistoriesTheEarlierStopsSoThatTheCellCanBeRecovered(t *testing.T) {
	t.Parallel()
	s := atRest(t, defaultSetup())
	restore := func(disks ...*disk) {
		for i, r := range s.cell.replicas {
			r.losePower()
			r.disk, r.diskLost, r.passedAsCurrent = blankDisk(), true, false
			if i < len(disks) {
				r.disk = disks[i]
				s.cell.inherit(r.disk)
			}
		}
		s.cell.forget()
		s.start()
	}
	earlier, later := s.cell.replicas[0], s.cell.replicas[1]
	isFenced := func() bool { return later.status().Halt == engine.Fenced }
	s.wait(2 * time.Second)
	first := earlier.disk.clone()
	s.wait(3 * time.Second)
	lost := earlier.disk.clone()
	restore(first)
	s.await("the cell is fenced", isFenced)
	s.wait(5 * time.Second)

	earlier.outlived, earlier.tampered = true, true
	restore(lost, later.disk.clone())
	s.wait(15 * time.Second)
	down := s.cell.count(func(r *replicaNode) bool { return !r.up })
	s.expect(down == 1 && errors.Is(earlier.stopped, replica.ErrDiverged), "%d replicas have stopped, the first with %v", down, earlier.stopped)
	earlier.disk = blankDisk()
	earlier.start()
	s.await("the cell is fenced again", isFenced)
}

// The fenced side has the later time, but it has served nobody, and the other has all that was acknowledged.
func TestDisksThatHoldAnOrderDoNotGiveWayToFencedOnesThatForgotIt(t *testing.T) {
	t.Parallel()
	s := atRest(t, defaultSetup())
	restored, survivors := s.cell.replicas[:3], s.cell.replicas[3:]
	o := s.restoreAfterAnOrder(restored)
	s.cell.forget()
	startAndVouchFor(restored)
	s.await("the cell is fenced", func() bool { return restored[0].status().Halt == engine.Fenced })
	s.wait(5 * time.Second)

	for _, r := range restored {
		r.losePower()
		r.tampered = true
	}
	restored[0].disk, restored[0].diskLost = blankDisk(), true
	s.cell.inherit(survivors[0].disk)
	s.cell.inherit(survivors[1].disk)
	s.cell.forget()
	s.start()
	s.wait(15 * time.Second)
	for _, r := range restored[1:] {
		s.expect(errors.Is(r.stopped, replica.ErrDiverged), "%s has ended with %v", r, r.stopped)
		r.disk, r.diskLost = blankDisk(), true
		r.start()
	}
	s.await("the cell serves", func() bool { return survivors[0].status().Role != replica.Recovering && survivors[0].status().Serving })
	s.expectAnswer(o, survivors[0], http.StatusOK)
	s.expectReleases(o, 1)
}

// The newer disks lack what was served meanwhile, so the runbook sends this case to the replay.
func TestACellThatServedBeforeItWasFencedGetsTheOrdersOfBothHistoriesFromTheLogs(t *testing.T) {
	t.Parallel()
	s := atRest(t, defaultSetup())
	restored, survivor := s.cell.replicas[:3], s.cell.replicas[3]
	forgotten := s.restoreAfterAnOrder(restored)
	s.cell.forget()
	s.wait(100 * ms) // Or a message on its way would make a shim a witness again.
	s.loseEveryShimsMemory()
	startAndVouchFor(restored)
	served := s.placed(plainDrug)
	s.awaitDispensed(served)
	survivor.outlived = true
	survivor.start()
	s.await("the survivor stops", func() bool { return !survivor.up })

	(&restoration{cell: s.cell}).liftFence()
	for _, o := range []*order{forgotten, served} {
		s.expectAnswer(o, restored[0], http.StatusOK)
		s.expectReleases(o, 1)
	}
}
