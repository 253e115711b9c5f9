package sim

import (
	"errors"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
)

// A cell is restored, and later restored again. One backup is then from the time that the first restore lost.
func TestOfDisksFromTwoHistoriesTheEarlierStopsSoThatTheCellCanBeRecovered(t *testing.T) {
	t.Parallel()
	w := newWorld(1, defaultSetup(), nil)
	s := scene{w, t, w.cells[0]}
	w.start()
	w.demandRest()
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
