package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// lostHistory is a stretch that the test's cell has never had.
var lostHistory = &wire.Testimony{
	Witness: "shim-cabinet", System: "cabinet", Epoch: 5000,
	Point: &wire.Point{Cell: "a", Stretch: 99, Index: 150, Position: 7_000_000},
}

func testify(c *et.Cell, testimony *wire.Testimony) {
	c.Commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: testimony}})
}

// unfence replays action logs that have nothing which the cell lacks.
func unfence(c *et.Cell, id uint64) engine.Receipt {
	beginReplay(c, id)
	return lift(c, &wire.Replay{Run: id})
}

func beginReplay(c *et.Cell, run uint64) engine.Receipt {
	return c.Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: run}}}})
}

func lift(c *et.Cell, after *wire.Replay) engine.Receipt {
	return c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: after.GetRun() + 1, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{LostAtMs: 1, Replay: after}}}}})
}

// forgetAndGoOn fences the cell, lifts the fence, and has the shims open their epochs again.
func forgetAndGoOn(t *testing.T, c *et.Cell) {
	t.Helper()
	testify(c, lostHistory)
	if receipt := unfence(c, 1); receipt.Refusal != engine.Accepted {
		t.Fatalf("the fence was not lifted: %+v", receipt)
	}
	for _, system := range []string{"formulary", "cabinet", "billing", "register"} {
		c.Open(system, et.Ordered|et.Settle)
	}
}

func wantHalt(t *testing.T, c *et.Cell, want string) {
	t.Helper()
	if c.Halt() != want {
		t.Fatalf("the halt is %q, want %q", c.Halt(), want)
	}
}

// answerOnlyVote returns the id of the call.
func answerOnlyVote(c *et.Cell, system, id, body string) string {
	stream := c.Epoch(system).Stream()
	c.WantSent(system, id)
	c.ReplyTo(stream[0].Call, body)
	return stream[0].Call
}

func TestAFencedCellWithdrawsItsVotesAndDecidesNothing(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("out", "ann", "saline"), et.Free)
	c.Offer(c.Order("waiting", "bob", "saline"))
	testify(c, lostHistory)
	wantHalt(t, c, engine.Fenced)
	c.WantSent("cabinet")
	c.WantSent("formulary")

	c.Open("cabinet", et.Ordered|et.Settle)
	c.Tick(2 * et.Deadline)
	c.WantSent("cabinet")
	if c.InFlight() != 2 || c.Offer(c.Order("new", "cat", "saline")).Refusal != engine.Halted {
		t.Errorf("%d orders are in flight", c.InFlight())
	}
}

func TestALiftedFenceSkipsWhatTheWitnessSawAndReturnsOnlyForNewEvidence(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("old", "ann", "saline"))
	if unfence(c, 7).Refusal != engine.Declined {
		t.Fatal("a fence was lifted before it was raised")
	}
	forgetAndGoOn(t, c)
	testify(c, lostHistory)
	wantHalt(t, c, "")
	c.Dispense(c.Order("new", "ann", "saline"))
	if position, epoch := c.Lookup("new").Position, c.Epoch("cabinet").Number; position <= lostHistory.Point.Position || epoch <= lostHistory.Epoch {
		t.Errorf("it goes on with position %d and epoch %d", position, epoch)
	}

	testify(c, &wire.Testimony{Witness: "shim-billing", Point: &wire.Point{Cell: "a", Stretch: 99, Index: 151}})
	wantHalt(t, c, engine.Fenced)
}

func TestAFenceIsLiftedOnlyAfterTheLastPageOfTheLatestReplay(t *testing.T) {
	c := et.New(t)
	testify(c, lostHistory)
	refused := func(after *wire.Replay) {
		t.Helper()
		if lift(c, after).Refusal != engine.Declined {
			t.Fatalf("the fence was lifted after %v", after)
		}
	}
	refused(nil)
	refused(&wire.Replay{Run: 1})
	beginReplay(c, 1)
	refused(&wire.Replay{Run: 1, Pages: 1})
	beginReplay(c, 2)
	refused(&wire.Replay{Run: 1})
}

func TestNothingIsReplayedWhileTheCellCannotTellTheTime(t *testing.T) {
	c := et.New(t)
	testify(c, lostHistory)
	c.TickWith(time.Second, et.Clocks{48 * time.Hour, 48 * time.Hour, 48 * time.Hour, 0, 0})
	if receipt := beginReplay(c, 1); receipt.Refusal != engine.Declined {
		t.Errorf("the replay began: %+v", receipt)
	}
}

func TestAnOrderInFlightThatReleasedNothingFailsAndIsNotTriedAgain(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("out", "ann", "morphine"), et.Controlled)
	c.Offer(c.Order("waiting", "ann", "morphine"))
	forgetAndGoOn(t, c)
	c.Want("out", "failed fenced")
	c.Want("waiting", "failed fenced")
	c.WantSent("formulary")
	if c.WantSent("cabinet"); c.Lookup("waiting").Position <= lostHistory.Point.Position {
		t.Errorf("an order failed at a position that the lost history may have used: %+v", c.Lookup("waiting"))
	}
}

func TestADoseWhoseBillTheLogLacksIsBilledUnderANewID(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o", "ann", "saline"), et.Priced)
	c.Reply("cabinet", "o", et.Released)
	forgetAndGoOn(t, c)
	if again := answerOnlyVote(c, "billing", "o", et.Done); again == c.Call("billing", "o", 1) || again == c.Call("billing", "o", 2) {
		t.Errorf("it was billed as %s, which the lost history may have used", again)
	}
	c.Want("o", "dispensed")
}
