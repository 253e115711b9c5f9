package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// twoOut returns a cell with two harmful calls out in one lane.
func twoOut(t *testing.T, abilities et.Abilities) *et.Cell {
	c := et.New(t)
	c.Open("cabinet", abilities)
	c.Place(c.Order("first", "ann", "aspirin"), et.Free)
	c.Place(c.Order("second", "bob", "aspirin"), et.Free)
	c.WantSent("cabinet", "first", "second")
	return c
}

func TestACallInDoubtIsNeverSentAgainAndNeverFails(t *testing.T) {
	c := twoOut(t, et.Ordered)
	c.Open("cabinet", et.Ordered)
	c.Tick(10 * et.Deadline)
	c.TimeOut()
	c.WantSent("cabinet")
	c.Want("first", "in_doubt")
	if doubts := c.Doubts(); len(doubts) != 2 || doubts[0].Call != c.Call("cabinet", "first", 1) || c.InDoubt() != 2 {
		t.Fatalf("the doubts are %+v", doubts)
	}
	c.Reply("cabinet", "first", et.Released) // A late reply clears it.
	c.Want("first", "dispensed")
}

func TestADoubtBlocksItsBinAndItsPatientsDrugAndNothingElse(t *testing.T) {
	c := twoOut(t, et.Ordered)
	c.TimeOut()
	elsewhere := c.Order("same-patient", "ann", "aspirin")
	elsewhere.Cabinet = "c2"
	c.Place(c.Order("same-bin", "cat", "aspirin"), et.Free)
	c.Place(elsewhere, et.Free)
	c.Dispense(c.Order("unrelated", "ann", "saline"))
	c.Tick(et.Deadline)
	c.Want("same-bin", "failed blocked")
	c.Want("same-patient", "failed blocked")
	c.WantSent("cabinet")
}

func TestALaneIsSettledFromItsNewestCallBackAndThenSentAgainInOrder(t *testing.T) {
	c := twoOut(t, et.Ordered|et.Settle)
	c.Open("cabinet", et.Ordered|et.Settle)
	c.WantSent("cabinet", "settle second")
	c.Reply("cabinet", "second", et.Void)
	c.WantSent("cabinet", "settle first")
	c.Reply("cabinet", "first", et.Void)
	c.WantSent("cabinet", "first", "second")

	c.Reply("cabinet", "first", et.Void) // A copy, for an attempt that is over.
	c.WantSent("cabinet")
	c.ReplyTo(c.Call("cabinet", "first", 2), et.Released)
	c.Want("first", "dispensed")
}

func TestAVoidCallThatALaterOneHasPassedFailsItsOrder(t *testing.T) {
	c := twoOut(t, et.Ordered|et.Settle)
	c.Open("cabinet", et.Ordered|et.Settle)
	c.WantSent("cabinet", "settle second")
	c.Reply("cabinet", "second", et.Released)
	c.WantSent("cabinet", "settle first")
	c.Reply("cabinet", "first", et.Void)
	c.Want("first", "failed cabinet_unavailable")
	c.WantSent("cabinet")
}

// longLaneInDoubt returns a cell that has lost twenty calls of one lane, and has just heard that the newest is void.
func longLaneInDoubt(t *testing.T, system string) (c *et.Cell, ids []string) {
	c = et.New(t)
	for n := range 20 {
		id := fmt.Sprint("o", n)
		c.Place(c.Order(id, id, "morphine"), et.Controlled)
		if ids = append(ids, id); system == "register" {
			c.WantSent("cabinet", id)
			c.Reply("cabinet", id, et.Released)
		}
	}
	c.WantSent(system, ids...)
	c.Open(system, et.Ordered|et.Settle)
	c.WantSent(system, "settle o19")
	c.Reply(system, "o19", et.Void)
	return c, ids
}

func questionsNewestFirst(ids []string) (questions []string) {
	for _, id := range slices.Backward(ids) {
		questions = append(questions, "settle "+id)
	}
	return questions
}

func TestOnceALongLanesNewestCallIsVoidTheRestAreAskedAboutTogetherAndThenSentAgainInOrder(t *testing.T) {
	c, ids := longLaneInDoubt(t, "cabinet")
	c.WantSent("cabinet", questionsNewestFirst(ids[:19])...)
	for _, id := range ids[:19] { // The answers may come in any order.
		c.WantSent("cabinet")
		c.Reply("cabinet", id, et.Void)
	}
	c.WantSent("cabinet", ids...)
}

func TestACallThatArrivesBetweenTwoQuestionsFailsTheOrdersThatItPassed(t *testing.T) {
	c, ids := longLaneInDoubt(t, "cabinet")
	c.WantSent("cabinet", questionsNewestFirst(ids[:19])...)
	c.Reply("cabinet", "o0", et.Void)
	c.Reply("cabinet", "o1", et.Released)
	for _, id := range ids[2:19] {
		c.Reply("cabinet", id, et.Void)
	}
	c.Want("o0", "failed cabinet_unavailable")
	c.WantSent("cabinet", ids[2:]...)
}

func TestALongLaneOfCallsWhoseOrdersCannotFailIsStillSettledOneAtATime(t *testing.T) {
	c, _ := longLaneInDoubt(t, "register")
	c.WantSent("register", "settle o18")
}

func TestOnlyTheOwnerCanSayWhatItNeverForwarded(t *testing.T) {
	c := twoOut(t, et.Ordered)
	epoch := c.Epoch("cabinet")
	closeAs := func(nonce uint64) {
		c.Commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{
			System: "cabinet", Number: epoch.Number, Nonce: nonce, Forwarded: new(uint64(1)),
		}}})
	}
	c.Close("cabinet")
	closeAs(epoch.Nonce + 1)
	c.Want("second", "in_doubt")
	closeAs(epoch.Nonce)
	c.Want("first", "in_doubt")
	c.Want("second", "pending")

	c.Open("cabinet", et.Ordered)
	c.WantSent("cabinet") // The first may still arrive, and must not be passed.
	c.Reply("cabinet", "first", et.Released)
	c.WantSent("cabinet", "second")
}

func TestAnEpochOpensOnlyOnTopOfTheLastOneAndOnlyWithANonce(t *testing.T) {
	c := et.New(t)
	for _, open := range []*wire.OpenEpoch{{Number: 1, Nonce: 7}, {Number: 3, Nonce: 7}, {Number: 2, Nonce: 0}} {
		open.System = "cabinet"
		c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
		if epoch := c.Epoch("cabinet"); epoch.Number != 1 || epoch.Nonce != 1 {
			t.Fatalf("%v opened %v", open, epoch)
		}
	}
}

func TestAPersonMayResolveOnlyACallInDoubtAndIsRecorded(t *testing.T) {
	c := twoOut(t, et.Ordered)
	resolve := func(body string, want engine.Refusal) {
		t.Helper()
		reply := &wire.Reply{Call: c.Call("cabinet", "first", 1), Body: []byte(body)}
		got := c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: reply, By: "pat", Why: "counted the drawer"}}})
		if got.Refusal != want {
			t.Fatalf("resolving with %s gave refusal %d, want %d", body, got.Refusal, want)
		}
	}
	resolve(et.Released, engine.NotInDoubt)
	c.TimeOut()
	resolve(`{}`, engine.Malformed)
	resolve(et.Released, engine.Accepted)
	c.Want("first", "dispensed")
	if got := c.Lookup("first").Resolutions; len(got) != 1 || got[0].By != "pat" || !got[0].Performed {
		t.Errorf("the resolutions are %+v", got)
	}
}

// After a cut, TCP may take as long again to deliver what it held.
func TestAFormularyCallInDoubtThatHoldsUpNobodyIsWaitedForUntilTheDeadline(t *testing.T) {
	c := et.New(t)
	c.Open("formulary", et.Neither)
	c.Offer(c.Order("late", "ann", "aspirin"))
	c.Offer(c.Order("lost", "bob", "aspirin"))
	c.WantSent("formulary", "late", "lost")
	tick(c, int(et.CallsUntil/(100*time.Millisecond))-1)
	c.Reply("formulary", "late", et.Free)
	c.WantSent("cabinet", "late")
	c.Want("lost", "in_doubt")
	c.Tick(et.Deadline - et.CallsUntil)
	c.Want("lost", "pending")
	tick(c, 1)
	c.Want("lost", "failed formulary_unavailable")
	c.WantSent("formulary")
	c.Reply("formulary", "lost", et.Free)
	c.WantSent("cabinet")
}

func TestUnderTotalOrderingAFormularyCallThatStaysInDoubtFailsItsOrder(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Total = true })
	c.Open("formulary", et.Neither)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.WantSent("formulary", "o1")
	c.TimeOut()
	c.Want("o1", "in_doubt")
	tick(c, int(et.CallsUntil/2/(100*time.Millisecond))) // An outage of half the deadline must fail no order.
	c.Want("o1", "in_doubt")
	c.Tick(0)
	c.Want("o1", "failed formulary_unavailable")
	c.WantSent("formulary")
	c.Reply("formulary", "o1", et.Free)
	c.WantSent("cabinet")
}

func TestABatchThatIsLostOnAConnectionThatStaysOpenIsAskedTogetherAgain(t *testing.T) {
	c, ids := longLaneInDoubt(t, "cabinet")
	c.WantSent("cabinet", questionsNewestFirst(ids[:19])...)
	c.TimeOut()
	c.WantSent("cabinet", "settle o18")
	c.Reply("cabinet", "o18", et.Void)
	c.WantSent("cabinet", questionsNewestFirst(ids[:18])...)
}

func TestABatchThatIsAnsweredSlowlyIsNotRepeated(t *testing.T) {
	c, ids := longLaneInDoubt(t, "cabinet")
	c.WantSent("cabinet", questionsNewestFirst(ids[:19])...)
	for _, id := range slices.Backward(ids[1:19]) {
		tick(c, 1)
		c.Reply("cabinet", id, et.Void)
	}
	// A probation repeats the newest question now and then.
	if repeats := len(c.Epoch("cabinet").Stream()); repeats >= len(ids) {
		t.Errorf("%d questions were repeated", repeats)
	}
}
