package engine_test

import (
	"testing"
	"time"
)

func TestMachinesThatReturnRegainNoMoreOfALagThanOnePlay(t *testing.T) {
	const lag, play = 600 * time.Millisecond, 200 * time.Millisecond
	c := withTwoDown(t)
	c.Machines[0].Error = -lag
	c.TickWith(time.Second, rightClocks)
	wantLead(t, c, -lag, "")
	setDown(c, false, 3, 4)
	c.TickWith(0, rightClocks)
	c.Machines[0].Error, c.Machines[1].Error = minute, minute
	c.TickWith(0, rightClocks)
	wantLead(t, c, play-lag, "")
}
