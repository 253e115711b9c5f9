// Copy to: internal/core/engine

package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// The false confirmation stands for a reboot. Either makes the cell believe the fast clocks.
func TestARightDateIsServedOnceClocksThatWereBelievedAreMended(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) {
		s.WindowMs, s.AheadMs, s.DeadlineMs, s.RetentionMs = 1000, 1000, 1000, minute.Milliseconds()
	})
	c.TickWith(time.Second, allOffBy(30*minute))
	giveTime(t, c, 30*minute, true, engine.Accepted)
	cancelAs(c, "ward", "o1")
	c.TickWith(2*minute, allOffBy(30*minute))
	c.Tick(time.Second)
	c.Tick(time.Second)
	wantRefusal(t, c, c.Order("o2", "ann", "aspirin"), engine.Accepted)
}
