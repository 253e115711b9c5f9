package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestATypedTimeOnlyChoosesBetweenTheCellsOwnAndItsClocks(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		clocks      et.Clocks
		typed, lead time.Duration
		order       string
	}{
		"typed a while ago, and the clocks lead": {allOffBy(5 * ms), -40 * time.Second, 0, "pending"},
		"typed a while ago, and the clocks lag":  {allOffBy(-5 * ms), -40 * time.Second, 0, "pending"},
		"typed ahead, and the clocks lag":        {allOffBy(-5 * ms), 4 * minute, 0, "pending"},
		"no three clocks agree":                  {et.Clocks{-minute, 0, minute}, -40 * time.Second, 0, "pending"},
		"nearer to the clocks":                   {allOffBy(3 * minute), 2 * minute, 3 * minute, "failed deadline"},
		"near neither":                           {rightClocks, -20 * minute, -20 * minute, "failed deadline"},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			c.Offer(c.Order("o1", "ann", "aspirin"))
			c.TickWith(0, test.clocks)
			confirm(t, c, test.typed, engine.Accepted)
			wantLead(t, c, test.lead, "")
			c.Want("o1", test.order)
		})
	}
}

func TestManyShortStepsDoNotTakeTheTimeFarFromItsClocks(t *testing.T) {
	for _, step := range []time.Duration{50 * minute, -50 * minute} {
		c := et.New(t)
		c.TickWith(0, rightClocks)
		confirm(t, c, step, engine.Accepted)
		confirm(t, c, 2*step, engine.Declined)
		wantLead(t, c, step, "")
	}
}

// From the very edge, a late reading would put the clocks out of reach. They could then be overruled, and would hold back no step.
func TestAStepDoesNotEndWhereAWaveringReadingWouldBeFarFromIt(t *testing.T) {
	for _, side := range []time.Duration{1, -1} {
		c := et.New(t)
		c.TickWith(0, rightClocks)
		confirm(t, c, side*time.Hour, engine.Declined)
		confirm(t, c, side*59*minute, engine.Accepted)
		c.TickWith(0, allOffBy(-side*time.Second))
		confirm(t, c, side*100*minute, engine.Declined)
		wantLead(t, c, side*59*minute, "")
	}
}
