package engine_test

import (
	"fmt"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// B119
func TestALargeOutageIsLookedAtInTurnsAndDelaysNoOtherInstance(t *testing.T) {
	t.Parallel()
	const doubts = 130
	c := eastAndWest(t, func(s *wire.Settings) { s.CallTicks = 5 })
	for i := range doubts {
		placeAt(c, "h1", fmt.Sprint("e", i))
	}
	c.Close("cabinet/east")
	placeAt(c, "h2", "w")
	c.WantSent("cabinet/west", "w")
	if tick(c, 6); c.InDoubt() != doubts+1 {
		t.Fatalf("%d calls are in doubt", c.InDoubt())
	}
	looks := 0
	for range 4 {
		due := c.DueTasks(false)
		if looks += due; due == 0 {
			t.Error("a tick passes over the doubt of the cabinet that is within reach")
		}
		if due := c.DueTasks(true); due > 0 {
			t.Errorf("a lagging tick looks at %d tasks", due)
		}
		tick(c, 1)
	}
	if looks != 2*doubts+4 {
		t.Errorf("four ticks took %d looks at %d stranded doubts and one other", looks, doubts)
	}
	c.Open("cabinet/east", et.Ordered|et.Settle)
	if len(c.Epoch("cabinet/east").Stream()) == 0 {
		t.Error("the cabinet is back, and is not asked about its doubts at once")
	}
}
