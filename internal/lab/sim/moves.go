package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

// maxTenants is the most that traffic has. Only those are ever moved.
const maxTenants = 3

// moving says how a run's tenants are moved. The zero value moves none.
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

// placement deals out the tenants as firstHome does. It is nil unless they move.
func (w *world) placement() *wire.Placement {
	if w.setup.moving.moves == 0 {
		return nil
	}
	placement := &wire.Placement{Cells: []string{w.cells[0].name}}
	for i := range (maxTenants + 1) * len(w.cells) {
		placement.Homes = append(placement.Homes, &wire.Home{Tenant: w.tenant(i), Cell: w.cells[i%len(w.cells)].name})
	}
	return placement
}

func (w *world) cell(name string) *cell {
	return w.cells[slices.IndexFunc(w.cells, func(c *cell) bool { return c.name == name })]
}

// probed lists a tenant of each cell, and any that may have moved.
func (w *world) probed() (tenants []int) {
	for _, c := range w.cells {
		if w.setup.moving.moves == 0 {
			tenants = append(tenants, c.index)
		} else {
			tenants = append(tenants, maxTenants*len(w.cells)+c.index)
		}
	}
	for i := 0; i < w.setup.traffic.tenants && w.setup.moving.moves > 0; i++ {
		tenants = append(tenants, i)
	}
	return tenants
}

// playMoves starts movers throughout the storm, with no regard for each other.
func (w *world) playMoves() {
	for range w.setup.moving.moves {
		tenant, to := w.tenant(w.random.IntN(w.setup.traffic.tenants)), w.anyCell().name
		w.later(w.between(0, w.setup.storm), func() { w.move(tenant, to, w.chance(0.15)) })
	}
}

// move plays an operator, who finishes or undoes a move that was interrupted.
func (w *world) move(tenant, to string, undo bool) {
	command := func(m mover.Mover) error {
		if undo {
			return m.Undo(context.Background(), to)
		}
		return m.Move(context.Background(), to)
	}
	run := &moverRun{mortality: w.setup.moving.mortality, dozing: w.setup.moving.dozing}
	w.runMover(run, tenant, command, func(err error) {
		switch {
		case run.dead:
			w.reached["mover died"]++
			w.interruptedMoves++
			w.after(w.spread(10*ms, 7*time.Second), func() {
				w.interruptedMoves--
				w.move(tenant, to, w.chance(0.5))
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

// demandMoves wants every tenant of a world at rest to move once more. The reads
// that follow then look for each record in a cell that it had to be copied to.
func (w *world) demandMoves() {
	for i := 0; i < w.setup.traffic.tenants && w.setup.moving.moves > 0 && w.err == nil; i++ {
		tenant := w.tenant(i)
		to := w.cells[(w.soleOwner(tenant).index+1)%len(w.cells)].name
		w.demandMove(tenant, to)
		w.demandRest()
	}
}

func (w *world) demandMove(tenant, to string) {
	source := w.soleOwner(tenant)
	incidents := func() int {
		return len(slices.DeleteFunc(source.furthest().Incidents(), func(incident *wire.Incident) bool {
			of, _, _ := callid.Parse(incident.Call)
			return of != tenant
		}))
	}
	before := incidents()
	w.runMover(&moverRun{}, tenant, func(m mover.Mover) error { return m.Move(context.Background(), to) }, func(err error) {
		switch {
		case err == nil:
		case (errors.Is(err, mover.ErrTimesDiffer) || errors.Is(err, mover.ErrOutOfStep)) && source.mayLag(w.cell(to)):
			w.reached["move refused because the times differ"]++
		case errors.Is(err, mover.ErrOutOfStep) && incidents() > before:
			// An incident undoes a move whose last page may lack it. The next must succeed.
			w.demandMove(tenant, to)
		default:
			w.fail("no progress: moving %s to cell %s: %v", tenant, to, err)
		}
	})
}

// soleOwner goes by each cell's most advanced replica.
func (w *world) soleOwner(tenant string) *cell {
	owners := slices.DeleteFunc(slices.Clone(w.cells), func(c *cell) bool {
		return c.furthest().Owner(tenant) != c.name
	})
	if len(owners) != 1 {
		w.fail("%s has %d owners", tenant, len(owners))
		return w.cells[0]
	}
	return owners[0]
}
