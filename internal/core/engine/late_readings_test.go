package engine_test

import (
	"testing"
	"time"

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
