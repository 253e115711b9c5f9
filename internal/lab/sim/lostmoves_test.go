package sim

import (
	"context"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

// A restored cell uses the same slots again. The lost ones are of orders that never acted, so no replay fills them.
func TestAMoveFromARestoredCellCopiesTheSlotsThatALostMoveHadCovered(t *testing.T) {
	setup := defaultSetup()
	setup.cells, setup.moving.moves, setup.traffic.tenants = 2, 1, 1
	t.Parallel()
	s := atRest(t, setup)
	tenant, destination := s.tenant(0), s.cells[1]
	s.wait(time.Second)
	var backups []*disk
	for _, r := range s.cell.replicas {
		backups = append(backups, r.disk.clone())
	}

	const overAnyLimit = 50
	for range 3 {
		s.place(s.newOrderOf(overAnyLimit, 0, "p-lost", "c0", plainDrug))
	}
	s.await("the orders are rejected", func() bool { return len(s.acknowledged(s.jobs[len(s.jobs)-3:])) == 3 })
	s.runMover(&moverRun{}, tenant, func(m mover.Mover) error { return m.Move(context.Background(), destination.name) }, func(error) {})
	s.await("a page has been copied", func() bool {
		standing := &wire.Standing{}
		return standing.UnmarshalVT(destination.furthest().Standing(tenant)) == nil && standing.Tenant.GetCopiedThrough() > 0
	})
	s.dropEverything()
	s.cell.restoreFrom(backups)
	s.cell.demandUnfenced()
	s.finishMove(tenant)

	var later []*order
	for range 8 { // They pass the end of the lost slots, or the move would be refused.
		later = append(later, s.placed(plainDrug))
		s.awaitDispensed(later[len(later)-1])
	}
	s.demandMoves()
	s.expect(s.soleOwner(tenant) == destination, "the hospital has not moved")
	for _, o := range later {
		s.expect(destination.furthest().Record(tenant, o.ID) != nil, "order %s was left behind", o.ID)
	}
}
