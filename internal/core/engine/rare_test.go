package engine_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// One needless write to the side table gives no wrong answer, and has each task allocate those parts, and a copy of itself.
func TestOnlyATaskInTroubleHasRareParts(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("first", "p", "d"), et.Priced)
	c.Place(c.Order("behind", "p", "d"), et.Priced)
	c.Reply("cabinet", "first", et.Released)
	if c.InFlight() != 2 || c.TasksWithRareParts() != 0 {
		t.Fatalf("%d of %d tasks have rare parts", c.TasksWithRareParts(), c.InFlight())
	}
	c.Open("cabinet", 0)
	if c.InDoubt() != 1 || c.TasksWithRareParts() != 1 {
		t.Errorf("%d tasks are in doubt, and %d have rare parts", c.InDoubt(), c.TasksWithRareParts())
	}
}
