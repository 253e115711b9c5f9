package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

// maxHospitals is the most that traffic has. Only those are ever moved.
const maxHospitals = 3

// moving says how a run's hospitals are moved. The zero value moves none.
type moving struct {
	moves             int
	mortality, dozing float64
}

// drawMoves has its own source of chance, so a run without moves is not changed by it.
func (s *setup) drawMoves(seed uint64) {
	if random := rand.New(rand.NewPCG(seed, 2)); random.IntN(8) == 0 {
		s.cells = oneOf(random, 2, 2, 3)
		s.moving = moving{oneOf(random, 2, 6, 20), oneOf(random, 0, 0.02, 0.1), oneOf(random, 0, 0.02, 0.1)}
	}
}

// placement deals out the hospitals as newOrder expects. It is nil unless they move.
func (w *world) placement() *wire.Placement {
	if w.setup.moving.moves == 0 {
		return nil
	}
	placement := &wire.Placement{Cells: []string{w.cells[0].name}}
	for i := range (maxHospitals + 1) * len(w.cells) {
		placement.Homes = append(placement.Homes, &wire.Home{Tenant: fmt.Sprint("h", i), Cell: w.cells[i%len(w.cells)].name})
	}
	return placement
}

func (w *world) cell(name string) *cell {
	return w.cells[slices.IndexFunc(w.cells, func(c *cell) bool { return c.name == name })]
}

// probed lists a hospital of each cell, and any that may have moved.
func (w *world) probed() (hospitals []int) {
	for _, c := range w.cells {
		if w.setup.moving.moves == 0 {
			hospitals = append(hospitals, c.index)
		} else {
			hospitals = append(hospitals, maxHospitals*len(w.cells)+c.index)
		}
	}
	for i := 0; i < w.setup.traffic.hospitals && w.setup.moving.moves > 0; i++ {
		hospitals = append(hospitals, i)
	}
	return hospitals
}

// playMoves starts movers throughout the storm, with no regard for each other.
func (w *world) playMoves() {
	for range w.setup.moving.moves {
		hospital, to := fmt.Sprint("h", w.random.IntN(w.setup.traffic.hospitals)), w.anyCell().name
		w.later(w.between(0, w.setup.storm), func() { w.move(hospital, to, w.chance(0.15)) })
	}
}

// move plays an operator, who finishes or undoes a move that was interrupted.
func (w *world) move(hospital, to string, undo bool) {
	command := func(m mover.Mover) error {
		if undo {
			return m.Undo(context.Background(), to)
		}
		return m.Move(context.Background(), to)
	}
	run := &moverRun{mortality: w.setup.moving.mortality, dozing: w.setup.moving.dozing}
	w.runMover(run, hospital, command, func(err error) {
		switch {
		case run.dead:
			w.reached["mover died"]++
			w.interruptedMoves++
			w.after(w.spread(10*ms, 7*time.Second), func() {
				w.interruptedMoves--
				w.move(hospital, to, w.chance(0.5))
			})
		case undo:
			w.reached["move undone, or found past undoing"]++
		case errors.Is(err, mover.ErrOutOfStep):
			w.reached["move overtaken, or timed out"]++
		case err != nil:
			w.reached["move refused"]++
		default:
			w.reached["move done"]++
		}
	})
}

// demandMoves wants every hospital of a world at rest to move once more. The reads
// that follow then look for each record in a cell that it had to be copied to.
func (w *world) demandMoves() {
	for i := 0; i < w.setup.traffic.hospitals && w.setup.moving.moves > 0 && w.err == nil; i++ {
		hospital := fmt.Sprint("h", i)
		to := w.cells[(w.soleOwner(hospital).index+1)%len(w.cells)].name
		w.runMover(&moverRun{}, hospital, func(m mover.Mover) error { return m.Move(context.Background(), to) }, func(err error) {
			// A hospital rightly stays, for a day, in a cell whose time was corrected.
			if err != nil && !(errors.Is(err, mover.ErrTimesDiffer) && w.timeWasCorrected()) {
				w.fail("no progress: moving %s to cell %s: %v", hospital, to, err)
			}
		})
		w.demandRest()
	}
}

// soleOwner goes by each cell's most advanced replica.
func (w *world) soleOwner(hospital string) *cell {
	owners := slices.DeleteFunc(slices.Clone(w.cells), func(c *cell) bool {
		return c.furthest().Owner(hospital) != c.name
	})
	if len(owners) != 1 {
		w.fail("%s has %d owners", hospital, len(owners))
		return w.cells[0]
	}
	return owners[0]
}
