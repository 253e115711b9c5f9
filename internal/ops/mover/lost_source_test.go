package mover_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/pharmacy"
)

// behindDoors has a fenced cell answer a step that it refuses with 503, as its replicas do.
type behindDoors struct{ deployment }

func (d behindDoors) Step(ctx context.Context, cell, hospital string, step *wire.MoveStep) error {
	err := d.deployment.Step(ctx, cell, hospital, step)
	if err != nil && d.byName[cell].Fence() != nil {
		return context.DeadlineExceeded
	}
	return err
}

func TestAMoveSaysThatItHasFencedADestinationThatThenStopsAnswering(t *testing.T) {
	d := deploy(t)
	backup := d.byName["b"].Backup()
	d.move("b")
	d.restore(backup)
	d.lift("b", &wire.Fence{Unasked: []string{"a"}})
	m := mover.Mover{App: pharmacy.Definition, Cells: behindDoors{d}, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}}
	if err := m.Move(t.Context(), "b"); !errors.Is(err, mover.ErrNeedsReplay) {
		t.Errorf("the move ended with %v", err)
	}
}

func TestACopyNamesARemovedCellThatHadALaterStay(t *testing.T) {
	d := deploy(t)
	b, c := d.byName["b"].Backup(), d.byName["c"].Backup()
	d.move("b")
	d.move("c")
	d.restore(b)
	d.unfence("b")
	d.restore(c)
	delete(d.byName, "a")
	fence, err := mover.RecallHomes(t.Context(), d, "c", nil)
	if err != nil {
		t.Fatal(err)
	}
	d.begin("c", fence)
	var said string
	m := mover.Mover{App: pharmacy.Definition, Cells: d, Tenant: et.Hospital, Copied: func(mover.Progress) {}}
	m.Say = func(format string, args ...any) { said += fmt.Sprintf(format, args...) }
	if err := m.CopyAgain(t.Context(), "c"); err != nil || !strings.Contains(said, "the configuration lacks cell a") {
		t.Errorf("the copy ended with %v, and said %q", err, said)
	}
}
