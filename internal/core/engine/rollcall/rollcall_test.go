package rollcall_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/rollcall"
	"larchfield.example/unidose/internal/core/wire"
)

func called(witnesses ...string) (*wire.EngineState, rollcall.Roll) {
	state := &wire.EngineState{Settings: &wire.Settings{}}
	roll := rollcall.New(state)
	roll.Begin(7, witnesses)
	return state, roll
}

func TestItEndsOnceEachWitnessHasAnsweredThisVeryCall(t *testing.T) {
	state, roll := called("one", "two")
	roll.MarkPresent(&wire.Testimony{Witness: "one", RollCall: 7})
	roll.MarkPresent(&wire.Testimony{Witness: "two", RollCall: 6})
	if roll.Summons("one") != 0 || roll.Summons("two") != 7 {
		t.Fatalf("it is %v", state.RollCall)
	}
	if roll.MarkPresent(&wire.Testimony{Witness: "two", RollCall: 7}); state.RollCall != nil {
		t.Errorf("it goes on as %v", state.RollCall)
	}
}

func TestItsTimeRunsOnlyFromTheFirstShimsAnswer(t *testing.T) {
	state, roll := called("one", "two", rollcall.OtherCells)
	for _, witness := range []string{rollcall.OtherCells, "one"} {
		if state.RollCall == nil {
			t.Fatal("it has ended with no shim heard")
		}
		roll.MarkPresent(&wire.Testimony{Witness: witness, RollCall: 7})
		state.Ticks += 100
		roll.Begin(7, nil)
	}
	if state.RollCall != nil {
		t.Errorf("it still waits for %v", state.RollCall.Absent)
	}
}
