package engine_test

import (
	"fmt"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// controlled admits a task that needs every system, and shares no lane with another.
func controlled(c *et.Cell, ids ...string) {
	for _, id := range ids {
		c.Place(c.Order(id, id, id), et.Controlled)
	}
}

// registerHung returns a cell whose register left the call of "lost" unanswered, and is
// on a new connection. The task "probe" is past its point of no return, and two more
// wait.
func registerHung(t *testing.T, abilities et.Abilities) *et.Cell {
	c := et.New(t)
	c.Open("register", abilities)
	release := func(id string) {
		c.WantSent("cabinet", id)
		c.Reply("cabinet", id, et.Released)
		c.Reply("billing", id, et.Done)
	}
	controlled(c, "lost")
	release("lost")
	c.TimeOut()
	c.Open("register", abilities)
	controlled(c, "probe", "second", "third")
	release("probe")
	return c
}

func TestAReplyFromBeforeTheProbationDoesNotEndIt(t *testing.T) {
	c := registerHung(t, et.Ordered)
	c.Reply("register", "lost", et.Done) // It was in the journal of a shim.
	c.Want("lost", "dispensed")
	c.WantSent("cabinet")
}

func TestAPersonWhoResolvesTheProbeLetsOneMoreDoseOut(t *testing.T) {
	c := registerHung(t, et.Ordered)
	c.TimeOut()
	resolveAs(t, c, c.Call("register", "probe", 1), et.Done)
	c.WantSent("cabinet", "second")
	c.Reply("cabinet", "second", et.Empty) // It released nothing, so it probes nothing.
	c.WantSent("cabinet", "third")
}

func TestABacklogIsNotReleasedToASystemThatHasOnlyReconnected(t *testing.T) {
	c := et.New(t)
	c.Close("billing")
	controlled(c, "probe", "second", "third")
	c.Open("billing", et.Ordered)
	c.WantSent("cabinet", "probe")
}

func TestManyUnansweredCallsShowSoonerThanOneThatASystemIsAway(t *testing.T) {
	for calls, ticks := range map[int]int{1: 30, 3: 12, 15: 4, 40: 3} {
		c := et.New(t, func(s *wire.Settings) { s.CallTicks = 30 })
		c.Place(c.Order("quick", "ann", "saline"), et.Unlisted)
		offerMany(c, "o", calls)
		for tick := 1; tick <= ticks; tick++ {
			if c.Tick(100 * time.Millisecond); c.Epoch("formulary").Health.Probation != (tick == ticks) {
				t.Fatalf("%d calls should take %d ticks, and this is tick %d", calls, ticks, tick)
			}
		}
	}
}

// offerMany admits orders that share no lane, and returns their ids.
func offerMany(c *et.Cell, prefix string, count int) (ids []string) {
	for i := range count {
		id := fmt.Sprint(prefix, i)
		c.Offer(c.Order(id, id, id))
		ids = append(ids, id)
	}
	return ids
}

func TestABurstIsNotCreditedWithTheWaitOfAnOlderCall(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.CallTicks = longCallTicks })
	c.Place(c.Order("quick", "ann", "saline"), et.Unlisted)
	offerMany(c, "old", 1)
	tick(c, 5)
	offerMany(c, "burst", 32)
	if tick(c, 2); c.Epoch("formulary").Health.Probation {
		t.Fatal("calls that may have left 0.1 s ago put their system on probation")
	}
}

func TestABurstMayTakeAsLongAsItsSystemUsuallyDoes(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.CallTicks = longCallTicks })
	for burst, ticks := range []int{3, 2, 3, 4, 5, 5} {
		ids := offerMany(c, fmt.Sprint("b", burst, "-"), 32)
		if tick(c, ticks); c.Epoch("formulary").Health.Probation {
			t.Fatalf("burst %d put a system that keeps its pace on probation", burst)
		}
		for _, id := range ids {
			c.Reply("formulary", id, et.Unlisted)
		}
	}
}

func TestABacklogGoesOutOnlyAsFastAsItsSystemsAnswer(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.MaxInFlight = 8000 })
	var listings []*wire.Command
	for i := range 600 {
		id := fmt.Sprint("o", i)
		admit, _ := pharmacytest.Admit(c.Order(id, id, id))
		call := fmt.Sprintf("a:%d:%s:%s:formulary:1", i+1, et.Hospital, id)
		c.Apply(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
		listings = append(listings, &wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: call, Body: []byte(et.Priced)}}})
	}
	apply := func(wantReleased int, commands ...*wire.Command) {
		t.Helper()
		for _, command := range commands {
			c.Apply(command)
		}
		if c.End(); len(c.Epoch("cabinet").Stream()) != wantReleased {
			t.Fatalf("%d doses are released, not %d", len(c.Epoch("cabinet").Stream()), wantReleased)
		}
	}
	reply := func(system, body string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: c.Call(system, "o0", 1), Body: []byte(body)}}}
	}
	apply(0)
	apply(512, listings...)
	apply(512, reply("cabinet", et.Released))
	apply(600, reply("billing", et.Done))
}

func TestACallThatWasDroppedAtItsDeadlineIsNoSignOfSilence(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("late", "ann", "aspirin"))
	c.Tick(et.Deadline)
	c.Want("late", "failed deadline")
	c.Reply("formulary", "late", et.Free)
	if c.TimeOut(); c.Epoch("formulary").Health.Probation {
		t.Error("a formulary that has answered every call is on probation")
	}
}

func TestProbesThatSkippedTheirGapDoNotLengthenTheNext(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"formulary"}, 1000 })
	c.Close("formulary")
	c.Open("formulary", et.Neither)
	for i := range 7 {
		c.WantSent("formulary", offerMany(c, fmt.Sprint("dropped", i), 1)...)
		c.Tick(et.Deadline)
	}
	c.WantSent("formulary", offerMany(c, "lost", 1)...)
	next := offerMany(c, "next", 1)
	tick(c, 10)
	c.WantSent("formulary", next...)
}

func releaseAndBill(c *et.Cell, id string) {
	c.Reply("cabinet", id, et.Released)
	c.Reply("billing", id, et.Done)
}
