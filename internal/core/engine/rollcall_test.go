package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestATaskThatGrewLateDuringARollCallMakesNoCallWhenItEnds(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("late", "ann", "aspirin"))
	c.WantSent("formulary", "late")
	c.CallRoll("a shim", "a shim that is down")
	answerRollCall(c, "a shim")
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

func answerRollCall(c *et.Cell, witness string) {
	c.Commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: &wire.Testimony{Witness: witness, Point: c.Point(), RollCall: c.Summons(witness)}}})
}

func TestARollCallsTimeRunsFromTheFirstShimsAnswer(t *testing.T) {
	c := et.New(t)
	wantAfter := func(ticks int, halt string) {
		t.Helper()
		for range ticks {
			c.Tick(100 * time.Millisecond)
		}
		if c.Halt() != halt {
			t.Fatalf("the halt is %q", c.Halt())
		}
	}
	c.CallRoll("late", "down")
	wantAfter(100, engine.CallingRoll)
	answerRollCall(c, "late")
	wantAfter(20, engine.CallingRoll)
	wantAfter(20, "")
}
