package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestATypedTimeIsNoBetterThanFiveMinutes(t *testing.T) {
	const second = time.Second
	// Every time is a lead over the one that the uptimes have kept.
	for name, test := range map[string]struct {
		walls, typed, want time.Duration
		refusal            engine.Refusal
	}{
		"a short step is confirmed":                    {50 * second, 50 * second, 50 * second, engine.Accepted},
		"by a slow typist":                             {4 * minute, 3 * minute, 4 * minute, engine.Accepted},
		"who is slower than half the step":             {50 * second, 20 * second, 50 * second, engine.Declined},
		"or just as slow as the step":                  {50 * second, 0, 50 * second, engine.Declined},
		"or takes nearly five minutes":                 {9 * minute, 250 * second, 9 * minute, engine.Declined},
		"a short step back is confirmed":               {-50 * second, -55 * second, -50 * second, engine.Accepted},
		"but not by a time that is merely old":         {-50 * second, -30 * second, -50 * second, engine.Declined},
		"a short step back is overruled":               {-50 * second, 0, 0, engine.Accepted},
		"but not by a time that is rounded up":         {-50 * second, -20 * second, -50 * second, engine.Declined},
		"clocks that are clearly ahead are overruled":  {6 * minute, -30 * second, 0, engine.Accepted},
		"clocks that are clearly behind are overruled": {-6 * minute, -30 * second, 0, engine.Accepted},
	} {
		t.Run(name, func(t *testing.T) {
			for _, passed := range []bool{false, true} {
				c := et.New(t)
				c.TickWith(0, rightClocks)
				c.TickWith(0, allOffBy(test.walls))
				giveTime(t, c, test.typed, passed, test.refusal)
				c.TickWith(second, allOffBy(test.walls))
				wantLead(t, c, test.want, "")
			}
		})
	}
}

func TestACancellationThatExpiredFarAheadDoesNotKeepTheTimeFromBeingSetBack(t *testing.T) {
	c := et.New(t)
	setClocks := func(lead time.Duration, want engine.Refusal) {
		c.TickWith(time.Second, allOffBy(lead))
		giveTime(t, c, lead, true, want)
		c.TickWith(time.Second, allOffBy(lead))
	}
	const day = 24 * time.Hour
	setClocks(5*day, engine.Accepted)
	cancelled := c.Order("o1", "ann", "aspirin")
	cancelAs(c, "ward", "o1")
	setClocks(13*day, engine.Accepted)
	setClocks(0, engine.Accepted)
	wantRefusal(t, c, cancelled, engine.TooOld)
	c.Dispense(c.Order("o2", "ann", "aspirin"))
}

func TestACancellationThatExpiredDuringAStepBarsNoRightDateOnceThatIsMended(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) {
		s.WindowMs, s.AheadMs, s.DeadlineMs, s.RetentionMs = 1000, 1000, 1000, minute.Milliseconds()
	})
	c.TickWith(time.Second, allOffBy(30*minute))
	cancelAs(c, "ward", "o1")
	c.TickWith(2*minute, allOffBy(30*minute))
	c.Tick(time.Second)
	c.Tick(time.Second)
	wantRefusal(t, c, c.Order("o2", "ann", "aspirin"), engine.Accepted)
}

func TestANameThatExpiredDuringAStepBarsNoRightDateOnceThatIsMended(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) {
		s.WindowMs, s.AheadMs, s.DeadlineMs, s.RetentionMs = 1000, 1000, 1000, minute.Milliseconds()
	})
	c.TickWith(time.Second, allOffBy(30*minute))
	c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "P1", By: "ward", Why: "discontinued"}}})
	c.TickWith(2*minute, allOffBy(30*minute))
	c.Tick(time.Second)
	c.Tick(time.Second)
	wantRefusal(t, c, c.Order("o2", "ann", "aspirin"), engine.Accepted)
}
