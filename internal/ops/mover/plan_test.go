package mover_test

import (
	"errors"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/pharmacy"
)

func TestOfTwoPlansThatKnowNothingOfEachOtherACellTakesOne(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	all := cells{
		byName: map[string]*et.Cell{"a": et.NewIn(t, "a", founding), "b": et.NewIn(t, "b", founding), "c": et.NewIn(t, "c", founding)},
		around: func(_ *wire.MoveStep, take func()) { take() },
	}
	for _, step := range []struct {
		hospital, to string
		us, afterUS  int64
		want         error
	}{
		{"h1", "b", 20, 0, nil},
		{"h2", "b", 10, 0, mover.ErrOvertaken},
		{"h2", "b", 30, 0, mover.ErrOvertaken},
		{"h3", "b", 20, 0, nil},
		{"h2", "b", 30, 20, nil},
		{"h1", "c", 40, 30, mover.ErrOvertaken}, // It is no longer where the plan had it.
	} {
		plan := &mover.Plan{From: &wire.Home{Cell: "a"}, US: step.us, AfterUS: step.afterUS}
		m := mover.Mover{App: pharmacy.Definition, Tenant: step.hospital, Plan: plan, Say: t.Logf, Copied: func(mover.Progress) {}, Cells: all}
		if err := m.Move(t.Context(), step.to); !errors.Is(err, step.want) {
			t.Errorf("%+v ended with %v", step, err)
		}
	}
}
