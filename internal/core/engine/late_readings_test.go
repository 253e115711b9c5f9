package engine_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

const lateBy = 900 * time.Millisecond

// leftBehind returns a cell that has just taken its time from late readings of all but the leader. They are prompt from now on.
func leftBehind(t *testing.T, slowLinks bool) *et.Cell {
	c, clocks := et.New(t), allOffBy(0)
	c.TickWith(0, rightClocks)
	for i := 1; i < len(c.Machines); i++ {
		if slowLinks {
			c.Machines[i].Delay, clocks[i] = lateBy, -lateBy
		} else {
			c.Machines[i].Waited = lateBy
		}
	}
	c.Outage(minute, clocks)
	wantLead(t, c, -lateBy, "")
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	for i := range c.Machines {
		c.Machines[i].Delay, c.Machines[i].Waited = 0, 0
	}
	return c
}

func TestACellThatTookItsTimeFromLateReadingsAgesNoDoseAtItsNextOutage(t *testing.T) {
	for name, slowLinks := range map[string]bool{"heartbeats that waited": false, "slow links": true} {
		t.Run(name, func(t *testing.T) {
			c := leftBehind(t, slowLinks)
			c.Outage(minute, rightClocks)
			if lag := c.Now.Sub(time.UnixMilli(c.NowMS())); lag < lateBy || lag > 2*lateBy {
				t.Errorf("the cell was %v behind when it dated the dose, and is now %v behind", lateBy, lag)
			}
		})
	}
}

func TestALongStopDoesNotMakeUpTheLagThatLateReadingsLeft(t *testing.T) {
	c := leftBehind(t, false)
	for _, stop := range []time.Duration{minute, 3 * minute, 12 * hour} {
		c.TickWith(stop, rightClocks)
		wantLead(t, c, -lateBy, "")
	}
	c.TickWith(12*hour, allOffBy(2*time.Second)) // But it makes up for drift.
	wantLead(t, c, 2*time.Second-lateBy, "")
}

func TestALateReadingAfterAStopLeadsToNoCorrectionAfterTheNext(t *testing.T) {
	c := withTwoDown(t)
	c.Machines[2].Delay = lateBy
	c.TickWith(minute, et.Clocks{0, 0, -lateBy, 0, 0})
	wantLead(t, c, -lateBy, "")
	c.TickWith(12*hour, rightClocks)
	if corrections := c.Timekeeping().Corrections; len(corrections) > 0 {
		t.Errorf("every clock is right, and the cell lets %v age nothing", corrections)
	}
}

const veryLate = 1800 * time.Millisecond

// goOnByALateReading ends a minute's stop. Every clock is right, but one of the only three is read late.
func goOnByALateReading(c *et.Cell) {
	c.Machines[2].Delay = veryLate
	c.TickWith(minute, et.Clocks{0, 0, -veryLate, 0, 0})
}

// wantStillCounts has that much time pass, and checks that Ann's aspirin is still on her chart.
func wantStillCounts(t *testing.T, c *et.Cell, after time.Duration) {
	t.Helper()
	c.TickWith(after, rightClocks)
	c.Place(c.Order("too-soon", "ann", "warfarin"), et.Clashing)
	c.Want("too-soon", "rejected interaction")
}

// Both cells get the same ticks. So while the link is slow, no rule can keep the true time in one and a whole day in the other.
func TestAVeryLateReadingLooksLikeTwoMachinesThatJump(t *testing.T) {
	late, jumped := withTwoDown(t), withTwoDown(t)
	order := late.Order("o1", "ann", "aspirin")
	late.Dispense(order)
	jumped.Dispense(order)
	goOnByALateReading(late)

	// The third's round trip is as long here, but all of it is on the way out. So its delay hides no time.
	jumped.MonotonicError = veryLate
	jumped.Machines[2].Delay = veryLate
	jumped.TickWith(minute-veryLate, et.Clocks{veryLate, veryLate, 0, 0, 0})
	if !proto.Equal(late.Timekeeping(), jumped.Timekeeping()) || late.NowMS() != jumped.NowMS() {
		t.Errorf("one cell knows %v, and the other %v", late.Timekeeping(), jumped.Timekeeping())
	}
	wantLead(t, jumped, 0, "")
}

func TestADoseThatALateReadingDatedCountsForAWholeDay(t *testing.T) {
	c := withTwoDown(t)
	goOnByALateReading(c)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Machines[2].Delay = 0
	c.TickWith(time.Second, rightClocks)
	for range 400 { // Time enough for the slew to pay any debt that is left.
		c.TickWith(5*time.Second, rightClocks)
	}
	wantStillCounts(t, c, day-2001*time.Second-500*time.Millisecond)
}

// Only two readings have stayed as sure, and every clock is right.
func TestALinkThatMendsDuringAStopCostsNoTimeThoughTwoReplicasAreDown(t *testing.T) {
	c := et.New(t)
	c.Machines[2].Delay = veryLate
	c.TickWith(time.Second, rightClocks)
	c.Machines[3].Down, c.Machines[4].Down = true, true
	c.TickWith(time.Second, rightClocks)
	before := c.WindowStartMS(c.NowMS())
	c.Machines[2].Delay = 0
	c.TickWith(minute, rightClocks)
	if lostMS := minute.Milliseconds() - (c.WindowStartMS(c.NowMS()) - before); lostMS > 500 {
		t.Errorf("doses count for %d ms longer than their day", lostMS)
	}
}
