package mover_test

import (
	"math/rand/v2"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// possibleSteps returns what a mover could now make of a cell's word, and get past a door. So a
// hand-over has the destination's word for the last page, and an undo goes only to the source.
func (d deployment) possibleSteps(cell, to string) (steps []func()) {
	add := func(cell string, step *wire.MoveStep) {
		steps = append(steps, func() { _ = d.Step(d.t.Context(), cell, et.Hospital, step) }) // Most are refused.
	}
	standing, _ := d.Standing(d.t.Context(), cell, et.Hospital)
	home := standing.Tenant.Home
	add(to, &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: home}})
	if page := d.byName[cell].Page(et.Hospital, 0); page != nil {
		add(page.Move.To, &wire.MoveStep{Kind: &wire.MoveStep_Copy{Copy: page}})
	}
	switch move := standing.Tenant.Move; {
	case move == nil && home.Cell == cell:
		add(cell, &wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: &wire.Move{Tenant: et.Hospital, Version: home.Version + 1, From: cell, To: to}}})
	case move.GetStage() == wire.Move_COPIED:
		add(move.From, &wire.MoveStep{Kind: &wire.MoveStep_HandOver{HandOver: move}})
	case move.GetFrom() == cell && move.To == to:
		add(cell, &wire.MoveStep{Kind: &wire.MoveStep_Freeze{Freeze: move}})
	case move.GetFrom() == cell && cell == to:
		add(cell, &wire.MoveStep{Kind: &wire.MoveStep_Undo{Undo: move}})
	}
	return steps
}

func TestNoOrderOfLateAndRepeatedStepsFencesACellThatWasNeverRestored(t *testing.T) {
	d, random := deploy(t), rand.New(rand.NewPCG(1, 1))
	d.dispense("a", "o1")
	names := d.Names()
	var held []func()
	for range 3000 {
		for _, step := range d.possibleSteps(names[random.IntN(3)], names[random.IntN(3)]) {
			if held = append(held, step); random.IntN(2) == 0 {
				step()
			}
		}
		held[len(held)-1-random.IntN(min(len(held), 1<<random.IntN(12)))]()
		d.wantNoDispute()
		for _, name := range names {
			if standing, _ := d.Standing(t.Context(), name, et.Hospital); d.byName[name].Halt() != "" || standing.Tenant.Awaited != nil {
				t.Fatalf("cell %s has the halt %q, and stands at %v", name, d.byName[name].Halt(), standing)
			}
		}
	}
	if standing, _ := d.Standing(t.Context(), "a", et.Hospital); standing.Tenant.Home.Arrived < 20 {
		t.Errorf("the hospital has hardly moved: %v", standing)
	}
}
