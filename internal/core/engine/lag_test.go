package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// letGo closes a system's epoch as its shim does when it hears no majority.
func letGo(c *et.Cell, system string) {
	epoch := c.Epoch(system)
	closing := &wire.CloseEpoch{System: system, Number: epoch.Number, Nonce: epoch.Nonce, Draining: true}
	c.Commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: closing}})
}

func TestADeadlineJustAfterTheCellsOwnOutageIsNotBlamedOnASystem(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.Tick(et.Deadline - 50*time.Millisecond)
	letGo(c, "cabinet")
	c.Reply("formulary", "o1", et.Free)
	c.Tick(100 * time.Millisecond)
	c.Want("o1", "failed deadline")
}

func TestALeadersCloseThatFollowsTheShimsOwnPutsNobodyOnProbation(t *testing.T) {
	c := et.New(t)
	letGo(c, "cabinet")
	c.Close("cabinet")
	c.Open("cabinet", et.Ordered)
	controlled(c, "o1", "o2")
	c.WantSent("cabinet", "o1", "o2")
}

// askedAgainAfter counts the ticks until a question that is never answered is put again. One in countEvery
// of them counts. The cabinet answers another call meanwhile, so it is not on probation.
func askedAgainAfter(t *testing.T, countEvery int) (ticks int) {
	c := et.New(t, func(s *wire.Settings) { s.CallTicks = longCallTicks })
	c.Place(c.Order("lost", "ann", "aspirin"), et.Free)
	c.WantSent("cabinet", "lost")
	tick(c, 1)
	c.Dispense(c.Order("other", "bob", "saline"))
	tick(c, longCallTicks-1)
	c.WantSent("cabinet", "settle lost")
	for len(c.Epoch("cabinet").Stream()) == 0 && ticks < 500 {
		ticks++
		c.Now = c.Now.Add(100 * time.Millisecond)
		c.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(c.Now.UnixMilli()), Lagging: ticks%countEvery > 0})
		c.End()
	}
	c.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(c.Now.UnixMilli() + 100)})
	c.End()
	if stream := c.Epoch("cabinet").Stream(); len(stream) != 1 || len(stream[0].Request) > 0 {
		t.Fatalf("the cabinet was sent %v, want one question", stream)
	}
	return ticks
}

func TestAnUnansweredQuestionIsPutAgainAfterACallsTimeThoughMostTicksLag(t *testing.T) {
	for _, countEvery := range []int{1, 3, 10} {
		if got := askedAgainAfter(t, countEvery); got != longCallTicks {
			t.Errorf("with one tick in %d counted, it was put again after %d", countEvery, got)
		}
	}
}

func TestAQuestionIsNotPutAgainWhileItMayNotHaveLeftAStalledCell(t *testing.T) {
	if got := askedAgainAfter(t, 100); got != 200 {
		t.Errorf("it was put again after %d ticks, want the second that counts", got)
	}
}
