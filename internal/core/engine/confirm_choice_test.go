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
		"typed a while ago, and the clocks lead": {allOffBy(5 * ms), -40 * time.Second, 5 * ms, "pending"},
		"typed a while ago, and the clocks lag":  {allOffBy(-5 * ms), -40 * time.Second, 0, "pending"},
		"typed ahead, and the clocks lag":        {allOffBy(-5 * ms), 4 * minute, 0, "pending"},
		"no three clocks agree":                  {et.Clocks{-minute, 0, minute}, -40 * time.Second, 0, "pending"},
		"the clocks have stepped, and are right": {allOffBy(20 * minute), 18 * minute, 20 * minute, "pending"},
		"the clocks have stepped, and are wrong": {allOffBy(20 * minute), 2 * minute, 0, "failed deadline"},
		"the clocks are hours ahead, and right":  {allOffBy(3 * hour), 3*hour - minute, 3 * hour, "failed deadline"},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			c.Offer(c.Order("o1", "ann", "aspirin"))
			c.TickWith(0, test.clocks)
			confirm(t, c, test.typed, engine.Accepted)
			wantLead(t, c, test.lead, "")
			c.Want("o1", test.order)
			c.TickWith(time.Second, test.clocks)
			if lead := time.UnixMilli(c.NowMS()).Sub(c.Now); (lead-test.lead).Abs() > 5*ms || c.Halt() != "" {
				t.Errorf("after the next tick the cell is %v ahead with halt %q", lead, c.Halt())
			}
		})
	}
}

func TestATimeThatNoThreeClocksBearOutIsDeclined(t *testing.T) {
	c := et.New(t)
	for _, lead := range []time.Duration{6 * minute, -6 * minute, 50 * minute, 365 * day} {
		confirm(t, c, lead, engine.Declined)
	}
	c.Outage(minute, et.Clocks{-minute, 0, minute})
	confirm(t, c, 0, engine.Declined)
	wantLead(t, c, -minute, engine.HaltClock)
}

func TestAFreezeAgesADoseOnTheOperatorsWord(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.MonotonicError = -15 * minute
	c.Tick(15 * minute)
	giveTime(t, c, 0, true, engine.Accepted)
	wantCountsFor(t, c, day-15*minute)
}
