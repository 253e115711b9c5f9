package engine_test

import (
	"fmt"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// handBackLate plays the cabinet's shim, which finds the call with that number past its deadline.
func handBackLate(c *et.Cell, id string, number uint64) {
	unsent := &wire.Unsent{System: "cabinet", Nonce: c.Epoch("cabinet").Nonce, Number: number, Call: c.Call("cabinet", id, 1), Late: true}
	c.Commit(&wire.Command{Kind: &wire.Command_Unsent{Unsent: unsent}})
}

func TestOnlyTheVoteForTheDoseCarriesTheDeadline(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o", "p", "d"), et.Controlled)
	if got, want := c.Epoch("cabinet").Stream()[0].DeadlineMs, c.Now.Add(et.CallsUntil).UnixMilli(); got != want {
		t.Errorf("the vote for the dose has the deadline %d, want %d", got, want)
	}
	if c.Epoch("cabinet").Stream()[0].StaleMs != 0 {
		t.Error("the vote for the dose could close the cabinet's epoch")
	}
	c.Reply("cabinet", "o", et.Released)
	for _, system := range []string{"billing", "register"} {
		if vote := c.Epoch(system).Stream()[0]; vote.DeadlineMs != 0 || vote.StaleMs != 0 {
			t.Errorf("the call to %s could be held back, though the dose has left", system)
		}
	}
}

func TestAnOrderThatItsShimFindsLateFailsAndLeavesTheCabinetInGoodStanding(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("o", "p", "d"))
	c.Tick(et.CallsUntil - 100*time.Millisecond)
	c.Reply("formulary", "o", et.Free)
	c.WantSent("cabinet", "o")
	handBackLate(c, "o", 1)
	c.WantSent("cabinet")
	c.Tick(et.Deadline - et.CallsUntil)
	c.Want("o", "pending")
	c.Tick(100 * time.Millisecond)
	c.Want("o", "failed deadline")
	if c.TimeOut(); c.Epoch("cabinet").Health.Probation {
		t.Error("the cabinet is on probation for not answering a call that it never got")
	}
}

func TestACallThatIsHandedBackEarlyIsMadeAgain(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o", "p", "d"), et.Free)
	c.WantSent("cabinet", "o")
	handBackLate(c, "o", 1)
	c.WantSent("cabinet", "o")
	c.ReplyTo(c.Call("cabinet", "o", 2), et.Released)
	c.Want("o", "dispensed")
}

func TestALateCallIsNotMadeAgainBehindALaterOneOfItsBin(t *testing.T) {
	for _, answered := range []bool{false, true} {
		c := et.New(t)
		c.Place(c.Order("first", "ann", "d"), et.Free)
		c.Place(c.Order("second", "bob", "d"), et.Free)
		c.WantSent("cabinet", "first", "second")
		if answered {
			c.Reply("cabinet", "second", et.Released)
		}
		handBackLate(c, "first", 1)
		c.WantSent("cabinet")
		if !answered {
			c.Reply("cabinet", "second", et.Released)
		}
		c.Place(c.Order("third", "cy", "d"), et.Free)
		c.WantSent("cabinet", "third")
		c.Reply("cabinet", "third", et.Released)
		c.Tick(et.Deadline - time.Millisecond)
		c.Want("first", "pending")
		c.Tick(time.Millisecond)
		c.WantSent("cabinet")
		c.Want("first", "failed deadline")
	}
}

func TestACallInDoubtIsAnsweredBehindOneThatWasHandedBack(t *testing.T) {
	c := et.New(t)
	ids := []string{"unanswered", "late", "slow"}
	for _, id := range ids {
		c.Place(c.Order(id, id, "d"), et.Free)
	}
	c.WantSent("cabinet", ids...)
	handBackLate(c, "late", 2)
	c.TimeOut()
	c.WantSent("cabinet", "settle slow")
	c.Reply("cabinet", "slow", et.Released)
	c.Want("slow", "dispensed")
	c.WantSent("cabinet", "settle unanswered")
	c.Reply("cabinet", "unanswered", et.Released)
	c.Tick(et.Deadline)
	c.WantSent("cabinet")
	c.Want("late", "failed deadline")
}

func TestCallsOfOneBinThatAreAllHandedBackEarlyAreMadeAgainInOrder(t *testing.T) {
	ids := []string{"first", "second", "third"}
	for _, order := range [][]int{{0, 1, 2}, {1, 0, 2}} {
		c := et.New(t)
		for _, id := range ids {
			c.Place(c.Order(id, id, "d"), et.Free)
		}
		c.WantSent("cabinet", ids...)
		for _, i := range order {
			handBackLate(c, ids[i], uint64(i+1))
		}
		c.WantSent("cabinet", ids...)
		for _, id := range ids {
			c.ReplyTo(c.Call("cabinet", id, 2), et.Released)
			c.Want(id, "dispensed")
		}
	}
}

// After the cell's own stall, all the calls that had waited leave at once, and their system is briefly suspected.
func TestASystemThatIsOnlySlowWithABurstIsNotBlamedForADeadline(t *testing.T) {
	for ticks, want := range map[int]string{1: "failed deadline", longCallTicks - 1: "failed cabinet_unavailable"} {
		c := et.New(t, func(s *wire.Settings) { s.CallTicks = longCallTicks })
		c.Offer(c.Order("waiting", "ann", "d"))
		for _, id := range offerMany(c, "burst", 32) {
			c.Reply("formulary", id, et.Free)
		}
		for !c.Epoch("cabinet").Health.Probation {
			tick(c, 1)
		}
		c.Offer(c.Order("probe", "bob", "e"))
		c.Reply("formulary", "probe", et.Free)
		c.Reply("formulary", "waiting", et.Free)
		tick(c, ticks)
		c.Tick(et.Deadline)
		c.Want("waiting", want)
	}
}

// The oldest order that waits is the next probe, so in a long hang most become one just before their deadline.
func TestAnOrderThatProbesAHungFormularyJustBeforeItsDeadlineFailsInItsName(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.CallTicks, s.DeadlineMs = longCallTicks, 5000 })
	c.Open("formulary", et.Neither)
	var ids []string
	for i := range 20 {
		ids = append(ids, fmt.Sprint("o", i))
		c.Offer(c.Order(ids[i], ids[i], "aspirin"))
		tick(c, 5)
	}
	tick(c, 50)
	for _, id := range ids {
		c.Want(id, "failed formulary_unavailable")
	}
}

func TestAnOrderWhoseDeadlineMayHavePassedHoldsUpNobodyUntilItSurelyHas(t *testing.T) {
	const wantSent = "next"
	c := et.New(t)
	c.Offer(c.Order("late", "p", "d"))
	c.WantSent("formulary", "late")
	c.Tick(et.CallsUntil)
	c.Reply("formulary", "late", et.Free)
	c.Place(c.Order("next", "p", "d"), et.Free)
	c.WantSent("cabinet", wantSent)
	c.Want("late", "pending")
}
