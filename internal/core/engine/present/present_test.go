package present_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

func TestItFollowsTheState(t *testing.T) {
	state := &wire.EngineState{}
	now := present.Of(state)
	if now.IsTotal() || now.IsFenced() || now.IsHalted() || now.InRollCall() {
		t.Error("a new cell is total, fenced, halted or calling the roll")
	}
	state.Settings, state.Fence = &wire.Settings{Total: true, DeadlineMs: 20_000 + present.LagMS}, &wire.Fence{}
	state.Ticks, state.LaggingTicks = 3, 4
	if !now.IsTotal() || !now.IsFenced() || now.Ticks() != 3 || now.AllTicks() != 7 {
		t.Errorf("it shows total %t, fenced %t, and %d of %d ticks", now.IsTotal(), now.IsFenced(), now.Ticks(), now.AllTicks())
	}
	if now.TimeToCallMS() != 20_000 || now.BriefOutageTicks() != 100 {
		t.Errorf("a task has %d ms, and outlasts %d ticks", now.TimeToCallMS(), now.BriefOutageTicks())
	}
}
