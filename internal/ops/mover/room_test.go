package mover_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/pharmacy"
)

func TestNoHospitalIsMovedToACellWhoseDisksAreFull(t *testing.T) {
	for _, fullFrom := range []string{"the start", "offer", "freeze"} {
		founding := &wire.Placement{Cells: []string{"a"}}
		a, b := et.NewIn(t, "a", founding), et.NewIn(t, "b", founding)
		a.Dispense(a.Order("o1", "ann", "saline"))
		m := mover.Mover{App: pharmacy.Definition, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Cells: cells{
			byName: map[string]*et.Cell{"a": a, "b": b, "c": et.NewIn(t, "c", founding)},
			around: func(step *wire.MoveStep, take func()) {
				if take(); wire.KindOfStep(step) == fullFrom {
					b.FillDisks()
				}
			},
		}}
		if fullFrom == "the start" {
			b.FillDisks()
		}
		if err := m.Move(t.Context(), "b"); !errors.Is(err, mover.ErrNoRoom) || a.Owner(et.Hospital) != "a" {
			t.Fatalf("with disks that are full from %s, the move ended with %v", fullFrom, err)
		}
		if err := m.Move(t.Context(), "c"); err != nil {
			t.Errorf("the next move ended with %v", err)
		}
	}
}

// endless has pages that never end, and whose first fills the disks of cell b.
type endless struct {
	cells
	pages *int
}

func (e endless) Page(_ context.Context, cell, hospital string, _ uint64, _ []byte, _ uint64, _ *wire.LogSlot) (*wire.Page, error) {
	if *e.pages++; *e.pages > 20 {
		return nil, errors.New("the copy goes on")
	}
	e.byName["b"].FillDisks()
	page := e.byName[cell].Page(hospital, 0)
	page.Records, page.SweptThrough = slices.Repeat(page.Records, 1000), nil
	return page, nil
}

func TestALongCopyEndsOnceItHasFilledTheDestinationsDisks(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	a := et.NewIn(t, "a", founding)
	a.Dispense(a.Order("o1", "ann", "saline"))
	m := mover.Mover{App: pharmacy.Definition, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Cells: endless{cells{
		byName: map[string]*et.Cell{"a": a, "b": et.NewIn(t, "b", founding)},
		around: func(step *wire.MoveStep, take func()) {
			if step.GetCopy() == nil {
				take()
			}
		},
	}, new(int)}}
	if err := m.Move(t.Context(), "b"); !errors.Is(err, mover.ErrNoRoom) {
		t.Errorf("the move ended with %v", err)
	}
}
