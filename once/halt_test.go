package once_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

// The first task's end wakes the second, which ends too. The halt keeps it from being run,
// and then its memory goes to a new task.
func TestATaskThatEndsJustAsItsCellHaltsLeavesNothingBehind(t *testing.T) {
	c := bank(t, debiting().Run)
	c.neverRestarts = true
	c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "bank", Number: 1, Nonce: 1}}})
	c.submit("1", transfer{"a", "b", 5})
	c.submit("2", transfer{"a", "b", 5})
	lost := &wire.Testimony{Witness: "shim", System: "bank", Epoch: 50, Point: &wire.Point{Cell: "a", Stretch: 99, Index: 150, Position: 70}}
	c.wait(hourMS, &wire.Command{Kind: &wire.Command_Testimony{Testimony: lost}})
	c.want("2", "failed: bank_unavailable")

	c.apply(&wire.Entry{},
		&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: 1}}}},
		&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{LostAtMs: 1, Replay: &wire.Replay{Run: 1}}}}}},
		&wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: "t", Id: "3", Request: []byte(`{"From":"a","To":"b"}`)}}})
	if c.record("3").Id != "3" {
		t.Error("the new task was not admitted")
	}
}
