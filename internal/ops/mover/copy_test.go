package mover_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/pharmacy"
)

func TestAPageThatWasLongOnItsWayIsFetchedAgain(t *testing.T) {
	founding, delayed := &wire.Placement{Cells: []string{"a"}}, false
	a, b := et.NewIn(t, "a", founding), et.NewIn(t, "b", founding)
	a.Dispense(a.Order("o1", "ann", "saline"))
	m := mover.Mover{App: pharmacy.Definition, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Cells: cells{
		byName: map[string]*et.Cell{"a": a, "b": b},
		around: func(step *wire.MoveStep, take func()) {
			if step.GetCopy() != nil && !delayed {
				delayed = true
				a.Tick(2 * time.Minute)
				b.Tick(2 * time.Minute)
			}
			take()
		},
	}}
	if err := m.Move(t.Context(), "b"); err != nil {
		t.Errorf("the move ended with %v", err)
	}
}
