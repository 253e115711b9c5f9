package sim

import (
	"context"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

func (s scene) standing(c *cell, tenant string) *wire.Standing {
	standing := &wire.Standing{}
	s.expect(standing.UnmarshalVT(c.furthest().Standing(tenant)) == nil, "cell %s gives no standing", c.name)
	return standing
}

// moveUntil kills the mover once the condition holds.
func (s scene) moveUntil(tenant string, to *cell, what string, condition func() bool) {
	run := &moverRun{}
	s.runMover(run, tenant, func(m mover.Mover) error { return m.Move(context.Background(), to.name) }, func(error) {})
	s.await(what, condition)
	run.dead = true
}

// A restored cell uses the numbers of its slots and entries again. The lost slots are of orders that never
// acted, so no replay fills them. After a long loss, the cell's entries are still short of the last that was copied.
func TestAMoveFromARestoredCellGoesOnFromNoCopyOfTheLostHistory(t *testing.T) {
	t.Parallel()
	setup := defaultSetup()
	setup.cells, setup.moving.moves, setup.traffic.tenants = 2, 1, 1
	for _, lost := range []time.Duration{time.Second, 90 * time.Second} {
		t.Run(lost.String(), func(t *testing.T) {
			t.Parallel()
			s := atRest(t, setup)
			tenant, destination := s.tenant(0), s.cells[1]
			var backups []*disk
			for _, r := range s.cell.replicas {
				backups = append(backups, r.disk.clone())
			}
			const lostSlots, overAnyLimit = 3, 50
			for range lostSlots {
				s.place(s.newOrderOf(overAnyLimit, 0, "p-lost", "c0", plainDrug))
			}
			s.wait(lost)
			s.moveUntil(tenant, destination, "they are copied", func() bool { return s.standing(destination, tenant).Tenant.CopiedThrough == lostSlots })
			s.dropEverything()
			s.cell.restoreFrom(backups)
			s.cell.demandUnfenced()
			s.finishMove(tenant)

			// These end after the freeze, so only the mover that is run again can copy them.
			var later []*order
			for range 2 * lostSlots {
				o := s.order(plainDrug)
				s.place(o)
				later = append(later, o)
			}
			s.wait(20 * ms)
			s.moveUntil(tenant, destination, "it is frozen", func() bool { return s.standing(s.cell, tenant).Tenant.Move.GetStage() == wire.Move_FROZEN })
			s.expect(s.standing(s.cell, tenant).LastSlot < lostSlots, "the lost slots are full again, which shows nothing")
			for _, o := range later {
				s.awaitDispensed(o)
			}
			s.expect(s.standing(s.cell, tenant).Tenant.Move.GetStage() == wire.Move_FROZEN, "the move has gone on")
			s.demandOfMover(tenant, func(m mover.Mover) error { return m.Move(context.Background(), destination.name) })
			s.expect(s.soleOwner(tenant) == destination, "the hospital has not moved")
			for _, o := range later {
				s.expect(destination.furthest().Record(tenant, o.ID) != nil, "order %s was left behind", o.ID)
			}
		})
	}
}
