package engine_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

func TestTwoOfTheOnlyThreeMachinesJumpAndNothingExpires(t *testing.T) {
	c := withTwoDown(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Machines[0].Error, c.Machines[1].Error = 8*day, 8*day
	c.TickWith(time.Second, rightClocks)
	wantLead(t, c, 0, "")
	setDown(c, false, 3, 4)
	c.TickWith(time.Second, rightClocks)
	wantLead(t, c, 0, "")
	wantCountsFor(t, c, day-2*time.Second)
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

func TestTimeThatWasHeldBackIsMadeUpAsACorrection(t *testing.T) {
	for name, then := range map[string]func(*et.Cell){
		"two return":                func(*et.Cell) {},
		"two return from a reboot":  func(c *et.Cell) { c.Machines[3].Boot, c.Machines[4].Boot = 1, 1 },
		"two return as one jumps":   func(c *et.Cell) { c.Machines[1].Error = 5 * hour },
		"two take the place of two": func(c *et.Cell) { setDown(c, true, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := withTwoDown(t)
			c.Machines[0].Error = -2 * hour
			c.TickWith(4*hour, rightClocks)
			wantLead(t, c, -2*hour, "")
			c.Dispense(c.Order("o1", "ann", "aspirin"))
			setDown(c, false, 3, 4)
			then(c)
			c.TickWith(0, rightClocks)
			if lead := time.UnixMilli(c.NowMS()).Sub(c.Now); lead.Abs() > time.Second || c.Halt() != "" {
				t.Fatalf("the cell is %v ahead with halt %q", lead, c.Halt())
			}
			wantCountsFor(t, c, day)
		})
	}
}

func TestNoOrderGoesOnLateBecauseOneOfTheOnlyThreeMachinesWasFrozen(t *testing.T) {
	c := withTwoDown(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.Machines[0].Error = -15 * minute
	c.TickWith(15*minute, rightClocks)
	c.Want("o1", "failed deadline")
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

func TestShortJumpsOfTheLeadersClockAreTakenBack(t *testing.T) {
	const jump = 390 * time.Millisecond
	c := et.New(t)
	for range 20 {
		c.MonotonicError = jump
		c.Tick(0)
		c.MonotonicError = 0
		c.Tick(0)
		c.Tick(time.Second)
	}
	wantLead(t, c, 0, "")
}

func TestALongStopIsBelievedOnceThreeUptimesBearItOut(t *testing.T) {
	c := withTwoDown(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Machines[0].Boot++
	c.TickWith(2*hour, rightClocks)
	c.TickWith(minute, rightClocks)
	wantLead(t, c, -2*hour, engine.HaltClock)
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

// A tick has the peers' uptimes as the leader's clock has carried them on since their last heartbeats.
func TestWhatAFastLeaderAddsToItsPeersUptimesDoesNotAddUp(t *testing.T) {
	for name, down := range map[string][]int{"with five up": nil, "with two down": {3, 4}} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			c.TickWith(0, rightClocks)
			setDown(c, true, down...)
			const gain = 1500 * time.Millisecond
			for range 20 {
				c.MonotonicError = gain
				c.TickWith(3*time.Second, rightClocks)
				c.MonotonicError = 0
				c.Machines[0].Error += gain
				c.TickWith(0, rightClocks)
				c.TickWith(2*time.Second, rightClocks)
			}
			if lead := time.UnixMilli(c.NowMS()).Sub(c.Now); lead.Abs() > 100*time.Millisecond {
				t.Errorf("the cell is %v ahead", lead)
			}
		})
	}
}

// afterALeadersJump returns a cell whose last tick, of 100 ms, had that gain in all five readings.
func afterALeadersJump(t *testing.T, gain time.Duration) *et.Cell {
	c := et.New(t)
	c.TickWith(0, rightClocks)
	for i := range c.Machines {
		c.Machines[i].Error = gain
	}
	c.TickWith(100*time.Millisecond, rightClocks)
	return c
}

func TestWhatAFastLeaderAddsIsTakenBackThoughItsPeersAnswerTwoAtATime(t *testing.T) {
	const gain = 2 * time.Second
	c := afterALeadersJump(t, gain)
	for _, i := range []int{1, 3} {
		c.Machines[i].Error, c.Machines[i+1].Error = 0, 0
		c.TickWith(100*time.Millisecond, rightClocks)
	}
	c.TickWith(2*gain, rightClocks)
	if lead := time.UnixMilli(c.NowMS()).Sub(c.Now); lead.Abs() > 100*time.Millisecond {
		t.Errorf("the cell is %v ahead", lead)
	}
}

func TestWhatAFastLeaderAddsIsTakenBackThoughTwoOfItsPeersMissATick(t *testing.T) {
	const gain = 2 * time.Second
	c := afterALeadersJump(t, gain)
	setDown(c, true, 1, 2)
	c.TickWith(100*time.Millisecond, rightClocks)
	setDown(c, false, 1, 2)
	for _, i := range []int{1, 3} {
		c.Machines[i].Error, c.Machines[i+1].Error = 0, 0
		c.TickWith(100*time.Millisecond, rightClocks)
	}
	c.TickWith(2*gain, rightClocks)
	if lead := time.UnixMilli(c.NowMS()).Sub(c.Now); lead.Abs() > 300*time.Millisecond {
		t.Errorf("the cell is %v ahead", lead)
	}
}

// The leader's jump is in all five readings. Two fall back and then miss a tick, before the other two have fallen.
func TestWhatAFastLeaderAddsIsTakenBackThoughTwoPeersMissATickAfterTheyHaveAnswered(t *testing.T) {
	const gain, tick = 2 * time.Second, 100 * time.Millisecond
	c := afterALeadersJump(t, gain)
	c.Machines[1].Error, c.Machines[2].Error = 0, 0
	for _, down := range []bool{false, true, false} {
		setDown(c, down, 1, 2)
		c.TickWith(tick, rightClocks)
	}
	c.Machines[3].Error, c.Machines[4].Error = 0, 0
	c.TickWith(tick, rightClocks)
	c.TickWith(2*gain, rightClocks)
	if lead := time.UnixMilli(c.NowMS()).Sub(c.Now); lead > 500*time.Millisecond {
		t.Errorf("the cell is %v ahead", lead)
	}
}

func TestClocksThatWereAwayWhileTheCellFellBehindDoNotTakeThatForAnOutage(t *testing.T) {
	heldBack := func(c *et.Cell, lag time.Duration) {
		c.Machines[0].Error = -lag
		c.TickWith(lag, rightClocks)
	}
	for name, test := range map[string]struct {
		lag        time.Duration
		fallBehind func(*et.Cell, time.Duration)
	}{
		"a slow machine held it back":   {40 * minute, heldBack},
		"and an operator ends the halt": {3 * hour, heldBack},
		"and a second machine's is fast": {40 * minute, func(c *et.Cell, lag time.Duration) {
			c.Machines[1].Error = day
			heldBack(c, lag)
		}},
		"a slow clock hid an earlier outage": {4 * minute, func(c *et.Cell, lag time.Duration) {
			c.Machines[0].Error = -lag
			c.Outage(lag, rightClocks)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := withTwoDown(t)
			test.fallBehind(c, test.lag)
			wantLead(t, c, -test.lag, "")
			c.Dispense(c.Order("o1", "ann", "aspirin"))

			// The power fails, and all five come back with right clocks.
			for i := range c.Machines {
				c.Machines[i].Down, c.Machines[i].Error = false, 0
			}
			c.Outage(minute, rightClocks)
			if test.lag > hour {
				confirm(t, c, 0, engine.Accepted)
			}
			wantLead(t, c, 0, "")
			wantCountsFor(t, c, day-minute)
		})
	}
}

func TestTwoThatReturnAfterAFalseDebtDoNotHoldTheCellUp(t *testing.T) {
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

func TestAFalseDebtDoesNotHideATrueOne(t *testing.T) {
	c := withTwoDown(t)
	c.Machines[0].Error = 50 * minute
	c.TickWith(time.Second, rightClocks)

	// The two that return are expected to have counted that jump, and so claim too little of a stop.
	setDown(c, true, 0, 2)
	setDown(c, false, 3, 4)
	c.Machines[1].Error = -50 * minute
	c.TickWith(hour, rightClocks)
	c.Dispense(c.Order("o1", "ann", "aspirin"))

	setDown(c, false, 0, 2)
	c.Machines[1].Error = 0
	c.TickWith(0, rightClocks)
	wantCountsFor(t, c, day)
}

func TestAFalseDebtDoesNotHoldTheTimeBack(t *testing.T) {
	for name, test := range map[string]struct {
		gain   time.Duration
		leaves []int
	}{
		"the fast one stays":                       {5 * minute, []int{1, 2}},
		"it stays, and had gained little":          {3 * time.Second, []int{1, 2}},
		"it leaves, and had gained more than that": {50 * minute, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := withTwoDown(t)
			c.Dispense(c.Order("o1", "ann", "aspirin"))
			c.Machines[0].Error = test.gain
			c.TickWith(0, rightClocks)
			setDown(c, true, test.leaves...)
			setDown(c, false, 3, 4)
			c.TickWith(20*minute, rightClocks)
			wantLead(t, c, 0, "")
			wantCountsFor(t, c, day-20*minute)
		})
	}
}

// Both cells get the same ticks, so no rule could age the dose in one and not in the other.
func TestAFastMachineThatLeavesLooksLikeTwoSlowOnesOfWhichOneJumps(t *testing.T) {
	const gain = 20 * minute
	fast, slow := withTwoDown(t), withTwoDown(t)
	fast.Machines[0].Error = gain
	fast.TickWith(0, rightClocks)
	slow.Machines[1].Error, slow.Machines[2].Error = -gain, -gain
	slow.TickWith(gain, rightClocks)
	order := fast.Order("o1", "ann", "aspirin")
	for _, c := range []*et.Cell{fast, slow} {
		c.Dispense(order)
		setDown(c, true, 0, 1)
		setDown(c, false, 3, 4)
	}
	fast.TickWith(gain, rightClocks)
	slow.Machines[2].Error = 0
	slow.TickWith(0, rightClocks)
	if !fast.Now.Equal(slow.Now) || !proto.Equal(fast.Timekeeping(), slow.Timekeeping()) {
		t.Errorf("one cell knows %v, and the other %v", fast.Timekeeping(), slow.Timekeeping())
	}
	wantCountsFor(t, slow, day)
}

// Only one machine is wrong. The two that return have drifted by 50 millionths, as right ones may.
func TestDriftInALongAbsenceDoesNotWriteOffATrueDebt(t *testing.T) {
	c := withTwoDown(t)
	c.TickWith(3*day, rightClocks)
	c.Machines[0].Error = -2 * hour
	c.TickWith(2*hour, rightClocks)
	c.Dispense(c.Order("o1", "ann", "aspirin"))

	setDown(c, true, 1, 2)
	setDown(c, false, 3, 4)
	c.Machines[0].Error, c.Machines[3].Error, c.Machines[4].Error = 0, -13*time.Second, -13*time.Second
	c.TickWith(0, et.Clocks{0, 0, 0, 13 * time.Second, 13 * time.Second})
	wantCountsFor(t, c, day)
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

func TestASmallDebtAgesNoDoseWhenItIsPaidAfterALongStop(t *testing.T) {
	c := withTwoDown(t)
	c.Machines[0].Error = -900 * time.Millisecond
	c.TickWith(2*time.Second, rightClocks)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	setDown(c, false, 3, 4)
	c.TickWith(0, rightClocks)
	c.TickWith(12*hour, rightClocks)
	c.TickWith(12*hour-400*time.Millisecond, rightClocks)
	c.Place(c.Order("too-soon", "ann", "warfarin"), et.Clashing)
	c.Want("too-soon", "rejected interaction")
}
