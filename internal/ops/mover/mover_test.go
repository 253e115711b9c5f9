package mover_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/pharmacy"
)

// cells is mover.Cells over real engines. around is given each step to take, and pause, if set, each wait.
type cells struct {
	byName map[string]*et.Cell
	around func(step *wire.MoveStep, take func())
	pause  func()
}

var errDown = errors.New("the cell is down")

func (c cells) Names() []string { return slices.Sorted(maps.Keys(c.byName)) }

func (c cells) Pause(context.Context, time.Duration) error {
	if c.pause != nil {
		c.pause()
	}
	return nil
}

func (c cells) Standing(_ context.Context, cell, hospital string) (*wire.Standing, error) {
	if c.byName[cell] == nil {
		return nil, errDown
	}
	standing := &wire.Standing{}
	return standing, standing.UnmarshalVT(c.byName[cell].Standing(hospital))
}

func (c cells) Tenancies(_ context.Context, cell string) (*wire.Tenancies, error) {
	if c.byName[cell] == nil {
		return nil, errDown
	}
	tenancies := &wire.Tenancies{}
	return tenancies, tenancies.UnmarshalVT(c.byName[cell].Tenancies())
}

func (c cells) Page(_ context.Context, cell, hospital string, after uint64, sweptAfter []byte, _ uint64, _ *wire.LogSlot) (*wire.Page, error) {
	return c.byName[cell].Page(hospital, after), nil
}

func (c cells) Step(_ context.Context, cell, _ string, step *wire.MoveStep) (err error) {
	if c.byName[cell] == nil {
		return errDown
	}
	c.around(step, func() {
		if c.byName[cell].Commit(&wire.Command{Kind: &wire.Command_Move{Move: step}}).Refusal != engine.Accepted {
			err = mover.ErrOutOfStep
		}
	})
	return err
}

func TestAMoveWhoseFreezeMetAPassingDoubtIsUndone(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	a, doubted := et.NewIn(t, "a", founding), false
	a.Place(a.Order("o1", "ann", "saline"), et.Free)
	m := mover.Mover{App: pharmacy.Definition, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Cells: cells{
		byName: map[string]*et.Cell{"a": a, "b": et.NewIn(t, "b", founding), "c": et.NewIn(t, "c", founding)},
		around: func(step *wire.MoveStep, take func()) {
			if step.GetFreeze() != nil && !doubted {
				doubted = true
				a.Close("cabinet")
				defer a.Reply("cabinet", "o1", `{"released":true,"remaining":9}`)
			}
			take()
		},
	}}
	if err := m.Move(t.Context(), "b"); !errors.Is(err, mover.ErrOutOfStep) {
		t.Fatalf("the move ended with %v", err)
	}
	if err := m.Move(t.Context(), "c"); err != nil {
		t.Errorf("the next move ended with %v", err)
	}
}

func TestAMoveWhosePagesAreRefusedIsUndone(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	m := mover.Mover{App: pharmacy.Definition, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Cells: cells{
		byName: map[string]*et.Cell{"a": et.NewIn(t, "a", founding), "b": et.NewIn(t, "b", founding), "c": et.NewIn(t, "c", founding)},
		around: func(step *wire.MoveStep, take func()) {
			if page := step.GetCopy(); page.GetMove().GetTo() == "b" {
				page.NowMs -= time.Hour.Milliseconds() // That cell's time has jumped ahead since the offer.
			}
			take()
		},
	}}
	if err := m.Move(t.Context(), "b"); !errors.Is(err, mover.ErrOutOfStep) {
		t.Fatalf("the move ended with %v", err)
	}
	if err := m.Move(t.Context(), "c"); err != nil {
		t.Errorf("the next move ended with %v", err)
	}
}

func TestAMoveToACellThatIsGoneCanBeUndone(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	a, untold := et.NewIn(t, "a", founding), ""
	offer := &wire.MoveStep_Offer{Offer: &wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "c"}}
	a.Commit(&wire.Command{Kind: &wire.Command_Move{Move: &wire.MoveStep{Kind: offer}}})
	m := mover.Mover{App: pharmacy.Definition, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Cells: cells{
		byName: map[string]*et.Cell{"a": a, "b": et.NewIn(t, "b", founding), "c": nil},
		around: func(_ *wire.MoveStep, take func()) { take() },
	}, Untold: func(cell string, _ error) { untold = cell }}
	if err := m.Undo(t.Context(), "c"); err != nil || untold != "c" {
		t.Fatalf("undo ended with %v, and did not tell %q", err, untold)
	}
	if err := m.Move(t.Context(), "b"); err != nil {
		t.Fatalf("the next move ended with %v", err)
	}
	if err := m.Undo(t.Context(), "b"); !errors.Is(err, mover.ErrHandedOver) {
		t.Errorf("undoing a finished move ended with %v", err)
	}
}

// rekeyed refuses the seal of the first page, and of the first home.
type rekeyed struct {
	cells
	refused map[string]bool
}

func (r rekeyed) Step(ctx context.Context, cell, hospital string, step *wire.MoveStep) error {
	if kind := wire.KindOfStep(step); (kind == "copy" || kind == "learn") && !r.refused[kind] {
		r.refused[kind] = true
		return mover.ErrBadSeal
	}
	return r.cells.Step(ctx, cell, hospital, step)
}

func TestWhatWasSealedWithAKeyThatHasSinceBeenReplacedIsFetchedAfresh(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	m := mover.Mover{App: pharmacy.Definition, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Cells: rekeyed{cells{
		byName: map[string]*et.Cell{"a": et.NewIn(t, "a", founding), "b": et.NewIn(t, "b", founding)},
		around: func(_ *wire.MoveStep, take func()) { take() },
	}, map[string]bool{}}}
	if err := m.Move(t.Context(), "b"); err != nil {
		t.Error(err)
	}
}
