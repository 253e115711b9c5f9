package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestATaskThatGrewLateDuringARollCallMakesNoCallWhenItEnds(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("late", "ann", "aspirin"))
	c.WantSent("formulary", "late")
	c.CallRoll("a shim that is down")
	c.Reply("formulary", "late", et.Free)
	c.Tick(et.Deadline)
	for c.Halt() == engine.CallingRoll {
		c.Tick(100 * time.Millisecond)
	}
	c.Want("late", "failed deadline")
	c.WantSent("cabinet")
}

func TestACellThatKnowsOfNoMoveDoesNotWaitForTheOtherCells(t *testing.T) {
	c := et.New(t)
	if c.CallRoll(engine.OtherCells); c.Halt() != "" {
		t.Errorf("it has the halt %q", c.Halt())
	}
}
