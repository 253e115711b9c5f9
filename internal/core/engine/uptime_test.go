package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// withTwoDown returns a cell that has heard all five machines, and now hears the first three.
func withTwoDown(t *testing.T) *et.Cell {
	c := et.New(t)
	c.TickWith(0, rightClocks)
	setDown(c, true, 3, 4)
	c.TickWith(0, rightClocks)
	return c
}

func setDown(c *et.Cell, down bool, machines ...int) {
	for _, i := range machines {
		c.Machines[i].Down = down
	}
}

// wantCountsFor checks that Ann's aspirin counts for that much longer, to within a second.
func wantCountsFor(t *testing.T, c *et.Cell, longer time.Duration) {
	t.Helper()
	c.TickWith(longer-time.Second, rightClocks)
	c.Place(c.Order("too-soon", "ann", "warfarin"), et.Clashing)
	c.Want("too-soon", "rejected interaction")
	c.TickWith(2*time.Second, rightClocks)
	c.Place(c.Order("in-time", "ann", "warfarin"), et.Clashing)
	c.WantSent("cabinet", "in-time")
}

func TestMachinesThatJumpAndAreMendedInTurnMakeNoMajority(t *testing.T) {
	c, mended := et.New(t), allOffBy(0)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	for i := range c.Machines {
		c.Machines[i].Error, mended[i] = 8*day, -8*day
		c.TickWith(10*minute, mended)
	}
	wantLead(t, c, 0, "")
	c.Want("o1", "dispensed")
}

func TestOneOfTheOnlyThreeMachinesJumpsAndNoOrderFails(t *testing.T) {
	c := withTwoDown(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.Machines[0].Error = 15 * minute
	c.TickWith(time.Second, rightClocks)
	c.Want("o1", "pending")
}

func TestJitterInTheUptimesDoesNotAddUp(t *testing.T) {
	c := withTwoDown(t)
	for tick := range 300 {
		c.Machines[tick%3].Error, c.Machines[(tick+1)%3].Error = -50*time.Millisecond, 0
		c.TickWith(100*time.Millisecond, rightClocks)
	}
	if lead := time.UnixMilli(c.NowMS()).Sub(c.Now); lead.Abs() > 100*time.Millisecond {
		t.Errorf("the cell is %v ahead", lead)
	}
}

func TestALongStopIsBelievedOnceThreeUptimesBearItOut(t *testing.T) {
	c := withTwoDown(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Machines[0].Boot++
	c.TickWith(2*hour, rightClocks)
	c.TickWith(minute, rightClocks)
	wantLead(t, c, -2*hour-minute, engine.HaltClock)
	setDown(c, false, 3)
	c.TickWith(0, rightClocks)
	wantLead(t, c, 0, "")
	wantCountsFor(t, c, day-2*hour-minute)
}

func TestAGapThatTheWallClocksMeasuredIsNotCountedAgain(t *testing.T) {
	c := withTwoDown(t)
	c.Machines[0].Boot++
	c.TickWith(20*minute, rightClocks)
	wantLead(t, c, 0, "")
	setDown(c, false, 3, 4)
	c.Machines[1].Error = hour
	c.TickWith(time.Second, rightClocks)
	wantLead(t, c, 0, "")
}

func TestTwoThatReturnAsAFastMachineLeavesDoNotHoldTheCellUp(t *testing.T) {
	c := withTwoDown(t)
	c.Machines[0].Error = 9 * time.Second
	c.TickWith(time.Second, rightClocks)
	setDown(c, false, 3, 4)
	setDown(c, true, 0, 1)
	c.TickWith(0, rightClocks)
	c.TickWith(5*time.Second, rightClocks)
	if lag := c.Now.Sub(time.UnixMilli(c.NowMS())); lag > time.Second {
		t.Errorf("the cell is %v behind", lag)
	}
}

func TestChangesOfLeaderOnSlowLinksLoseNoTime(t *testing.T) {
	c := et.New(t)
	var first time.Duration
	for change := range 20 {
		for i := range c.Machines {
			c.Machines[i].Delay = 900 * time.Millisecond
		}
		c.Machines[change%len(c.Machines)].Delay = 0
		c.TickWith(5*time.Second, rightClocks)
		lag := c.Now.Sub(time.UnixMilli(c.NowMS()))
		if change == 0 {
			first = lag
		} else if (lag - first).Abs() > 200*time.Millisecond {
			t.Fatalf("after %d changes the cell has fallen %v further behind", change, lag-first)
		}
	}
}

func TestADoseThatASlightlySlowMachineDatedEndsAtMostASecondEarly(t *testing.T) {
	c := withTwoDown(t)
	c.Machines[0].Error = -900 * time.Millisecond
	c.TickWith(2*time.Second, rightClocks)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	setDown(c, false, 3, 4)
	c.TickWith(0, rightClocks)
	c.TickWith(12*hour, rightClocks)
	c.TickWith(12*hour-time.Second, rightClocks)
	c.Place(c.Order("too-soon", "ann", "warfarin"), et.Clashing)
	c.Want("too-soon", "rejected interaction")
}

func TestTwoOfTheOnlyThreeMachinesJumpAndNothingExpires(t *testing.T) {
	c := withTwoDown(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Machines[0].Error, c.Machines[1].Error = 8*day, 8*day
	c.Tick(time.Second)
	wantLead(t, c, -time.Second, engine.HaltClock)
	setDown(c, false, 3, 4)
	c.Tick(time.Second)
	wantLead(t, c, 0, "")
	wantCountsFor(t, c, day-2*time.Second)
}

// One slow machine among the only three looks like two fast ones, so the cell waits for a fourth.
func TestNoOrderOutlastsItsDeadlineBecauseOneOfTheOnlyThreeMachinesRunsAtHalfSpeed(t *testing.T) {
	c := withTwoDown(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.WantSent("formulary", "o1")
	for range 2 {
		c.Machines[0].Error -= et.Deadline / 3
		c.Tick(2*et.Deadline/3 + time.Second)
	}
	c.Reply("formulary", "o1", et.Free)
	if got := c.Offer(c.Order("o2", "bob", "aspirin")).Refusal; got != engine.Halted {
		t.Errorf("a new order got refusal %d", got)
	}
	setDown(c, false, 3)
	c.Tick(0)
	wantLead(t, c, 0, "")
	c.Want("o1", "failed deadline")
	c.WantSent("cabinet")
}

func TestADoseEndsItsDayOnTimeThoughAFastMachineLeavesAsTwoReturn(t *testing.T) {
	for _, gain := range []time.Duration{3 * time.Second, 20 * minute} {
		c := withTwoDown(t)
		c.Dispense(c.Order("o1", "ann", "aspirin"))
		c.Machines[0].Error = gain
		c.Tick(0)
		setDown(c, true, 0, 1)
		setDown(c, false, 3, 4)
		c.Tick(20 * minute)
		wantLead(t, c, 0, "")
		if gain == 3*time.Second {
			c.Tick(gain) // The margin, since the other two may have been slow.
		}
		wantCountsFor(t, c, day-20*minute)
	}
}

// Every clock is right. The first heartbeat from one of the only three is 1.8 s late.
func TestAVeryLateReadingMakesNoCorrectionAndEndsNoDoseEarly(t *testing.T) {
	const late = 1800 * time.Millisecond
	c := withTwoDown(t)
	c.Machines[2].Delay = late
	c.Tick(minute)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Machines[2].Delay = 0
	c.Tick(time.Second)
	if corrections := c.Timekeeping().Corrections; len(corrections) > 0 {
		t.Errorf("every clock is right, and the cell lets %v age nothing", corrections)
	}
	wantCountsFor(t, c, day-time.Second+late)

	// Once those doses are out of the window, it is exact again.
	c.Tick(minute)
	if window := time.Duration(c.NowMS()-c.WindowStartMS(et.Hospital)) * time.Millisecond; window != day {
		t.Errorf("the window is %v", window)
	}
}
