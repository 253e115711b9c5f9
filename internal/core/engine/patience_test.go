package engine_test

import (
	"fmt"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

const longCallTicks = 30

// lookUp has the formulary answer a period's worth of calls, each after that many ticks.
func lookUp(c *et.Cell, period string, ticks int) {
	var ids []string
	for i := range 32 {
		ids = append(ids, fmt.Sprint(period, i))
		c.Offer(c.Order(ids[i], ids[i], ids[i]))
	}
	tick(c, ticks)
	for _, id := range ids {
		c.Reply("formulary", id, et.Unlisted)
	}
	tick(c, 20-ticks)
}

// ticksUntilDoubt places an order whose lookup gets no reply.
func ticksUntilDoubt(c *et.Cell) (ticks int) {
	for c.Offer(c.Order("lost", "ann", "saline")); c.InDoubt() == 0; ticks++ {
		tick(c, 1)
	}
	return ticks
}

func TestACallIsSettledOnceItsReplyIsLaterThanThatSystemsEverAre(t *testing.T) {
	t.Parallel()
	for _, example := range []struct {
		name      string
		abilities et.Abilities
		periods   []int
		want      int
	}{
		{"a new system", et.Settle, []int{3}, longCallTicks},
		{"a quick one", et.Settle, []int{3, 3}, 4},
		{"one that can't settle", et.Neither, []int{3, 3}, longCallTicks},
		{"one that was slow for a moment", et.Settle, []int{3, 3, 12}, 4},
		{"one that has become slow", et.Settle, []int{3, 3, 12, 12}, 13},
	} {
		c := et.New(t, func(s *wire.Settings) { s.CallTicks = longCallTicks })
		c.Open("formulary", example.abilities)
		for i, ticks := range example.periods {
			lookUp(c, fmt.Sprint("p", i, "-"), ticks)
		}
		if got := ticksUntilDoubt(c); got != example.want {
			t.Errorf("%s got %d ticks, want %d", example.name, got, example.want)
		}
	}
}

func TestASecondAttemptIsGivenACallsTimeAndNoMoreThoughMostTicksLag(t *testing.T) {
	for _, countEvery := range []int{1, 3} {
		c := et.New(t, func(s *wire.Settings) { s.CallTicks = longCallTicks })
		c.Open("formulary", et.Settle)
		lookUp(c, "a", 3)
		lookUp(c, "b", 3)
		ticksUntilDoubt(c)
		c.ReplyTo(c.Call("formulary", "lost", 1), et.Void)
		ticks := 0
		for ; c.InDoubt() == 0 && ticks < 100; ticks++ {
			c.Now = c.Now.Add(100 * time.Millisecond)
			c.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(c.Now.UnixMilli()), Lagging: ticks%countEvery > 0})
			c.End()
		}
		if ticks != longCallTicks {
			t.Errorf("with one tick in %d counted, it was in doubt after %d", countEvery, ticks)
		}
	}
}

func TestWhenASilentSystemAnswersOneSettleTheRestAreAskedAgainAtOnce(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.CallTicks = longCallTicks })
	c.Offer(c.Order("first", "ann", "saline"))
	c.Offer(c.Order("second", "bob", "saline"))
	c.Close("formulary")
	c.Open("formulary", et.Settle)
	c.WantSent("formulary", "settle first", "settle second")
	tick(c, 1)
	c.WantSent("formulary", "settle first")
	c.Reply("formulary", "first", et.Unlisted)
	tick(c, 1)
	c.WantSent("formulary", "settle second")
}
