package engine_test

import (
	"testing"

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

func unfence(c *et.Cell, id uint64) engine.Receipt {
	return c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: id, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{}}}}})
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

// resolveOnlyDoubt returns the id of the call. With no body it is void.
func resolveOnlyDoubt(t *testing.T, c *et.Cell, body string) string {
	t.Helper()
	doubts := c.Doubts()
	if len(doubts) != 1 || !doubts[0].Stranded {
		t.Fatalf("the doubts are %+v", doubts)
	}
	c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: &wire.Reply{Call: doubts[0].Call, Body: []byte(body)}}}})
	return doubts[0].Call
}

// answerOnlyVote returns the id of the call.
func answerOnlyVote(c *et.Cell, system, id, body string) string {
	stream := c.Epoch(system).Stream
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

func TestAStrandedOrderNeitherCallsTheCabinetNorFailsByItself(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("o", "ann", "saline"))
	forgetAndGoOn(t, c)
	if again := answerOnlyVote(c, "formulary", "o", et.Free); again == c.Call("formulary", "o", 1) || again == c.Call("formulary", "o", 2) {
		t.Errorf("the formulary was called as %s, which the lost history may have used", again)
	}
	c.Tick(2 * et.Deadline)
	c.WantSent("cabinet")
	c.Want("o", "in_doubt")

	if call := resolveOnlyDoubt(t, c, et.Released); call != c.Call("cabinet", "o", 1) {
		t.Errorf("the call in doubt was %s, which no action log has", call)
	}
	c.Want("o", "dispensed")
}

func TestAStrandedOrderThatReleasedNothingFailsAndIsNotTriedAgain(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o", "ann", "morphine"), et.Controlled)
	nonce := c.Epoch("cabinet").Nonce
	forgetAndGoOn(t, c)
	// The shim never forwarded this attempt, but the lost history may have made the next.
	c.Commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "cabinet", Nonce: nonce, Forwarded: new(uint64(0))}}})
	c.Want("o", "in_doubt")

	resolveOnlyDoubt(t, c, et.Void)
	c.Want("o", "failed fenced")
	c.WantSent("cabinet")
}

func TestAStrandedDoseIsBilledUnderANewIDOnceAPersonSaysThatItWasNot(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o", "ann", "saline"), et.Priced)
	c.Reply("cabinet", "o", et.Released)
	forgetAndGoOn(t, c)
	c.WantSent("billing")
	resolveOnlyDoubt(t, c, et.Void)
	if again := answerOnlyVote(c, "billing", "o", et.Done); again == c.Call("billing", "o", 2) {
		t.Errorf("it was billed as %s, which the lost history may have used", again)
	}
	c.Want("o", "dispensed")
}
