package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// loseSystem closes the system's epoch for long enough to put it on probation.
func loseSystem(c *et.Cell, system string) {
	c.Close(system)
	c.TimeOut()
}

func TestAfterAProbeThatWasTooLateTheTurnGoesToAnOrderWithTime(t *testing.T) {
	c := et.New(t)
	loseSystem(c, "cabinet")
	for _, id := range []string{"first", "second", "third", "fourth"} {
		c.Place(c.Order(id, id, "d"), et.Free)
		c.Tick(200 * time.Millisecond)
	}
	c.Tick(et.CallsUntil - 900*time.Millisecond)
	c.Open("cabinet", et.Ordered|et.Settle)
	c.WantSent("cabinet", "first")
	handBackLate(c, "first", 1)
	c.Want("second", "failed cabinet_unavailable")
	c.WantSent("cabinet", "third")
	c.Reply("cabinet", "third", et.Released)
	c.WantSent("cabinet", "fourth")
	if needs := c.Epoch("cabinet").Health.ProbeNeedsMs; needs != 0 {
		t.Errorf("after the probation an order still needs %d ms", needs)
	}
}

func TestTheNextProbeNeedsAsLongAsTheLastTookToComeBackUpToHalfTheDeadline(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{3 * time.Second: 3200 * time.Millisecond, et.Deadline: et.CallsUntil / 2} {
		c := et.New(t)
		loseSystem(c, "cabinet")
		c.Place(c.Order("o", "p", "d"), et.Free)
		c.Tick(et.CallsUntil - 100*time.Millisecond)
		c.Open("cabinet", et.Ordered|et.Settle)
		c.Tick(took)
		handBackLate(c, "o", 1)
		if needs := c.Epoch("cabinet").Health.ProbeNeedsMs; needs != want.Milliseconds() {
			t.Errorf("after a probe that took %v the next needs %d ms, want %v", took, needs, want)
		}
	}
}

func TestAProbeThatAPausedShimHeldUpCostsNoOtherOrderItsTurn(t *testing.T) {
	c := et.New(t)
	loseSystem(c, "cabinet")
	c.Open("cabinet", et.Ordered|et.Settle)
	c.Place(c.Order("first", "ann", "d"), et.Free)
	c.Tick(200 * time.Millisecond)
	c.Place(c.Order("second", "bob", "d"), et.Free)
	c.WantSent("cabinet", "first")
	c.Tick(et.CallsUntil - 300*time.Millisecond)
	handBackLate(c, "first", 1)
	c.WantSent("cabinet", "second")
}

func TestTheFormularysReplyToAProbeThatHasFailedEndsItsProbation(t *testing.T) {
	c := et.New(t)
	loseSystem(c, "formulary")
	c.Offer(c.Order("o", "p", "d"))
	c.Tick(et.CallsUntil - 100*time.Millisecond)
	c.Open("formulary", et.Ordered|et.Settle)
	call := c.Call("formulary", "o", 1)
	if c.Tick(100 * time.Millisecond); !c.Epoch("formulary").Health.Probation {
		t.Fatal("the formulary is not on probation")
	}
	c.ReplyTo(call, et.Free)
	if c.Epoch("formulary").Health.Probation {
		t.Error("the formulary has answered, and is still on probation")
	}
}

func TestASystemIsProbedInTheEndThoughNoOrderHasAsMuchTimeAsWasDemanded(t *testing.T) {
	c := et.New(t)
	loseSystem(c, "cabinet")
	c.Place(c.Order("late", "ann", "d"), et.Free)
	c.Tick(et.CallsUntil - 100*time.Millisecond)
	c.Open("cabinet", et.Ordered|et.Settle)
	c.WantSent("cabinet", "late")
	c.Tick(et.Deadline)
	handBackLate(c, "late", 1)
	tick(c, int(et.CallsUntil/(100*time.Millisecond))-199) // The demand has only just lapsed when its turn comes.
	c.Offer(c.Order("slow", "bob", "d"))
	tick(c, 200)
	c.Reply("formulary", "slow", et.Free)
	c.WantSent("cabinet", "slow")
}
