package engine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func setWindow(t *testing.T, c *et.Cell, window time.Duration) {
	t.Helper()
	settings := proto.CloneOf(c.Settings())
	settings.WindowMs = window.Milliseconds()
	act := &wire.Act{Id: rand.Uint64(), Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}
	if receipt := c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: act}}); receipt.Refusal != engine.Accepted {
		t.Fatalf("the window was not changed: %+v", receipt)
	}
}

func TestAWindowThatIsPutBackAfterTwoMovesFindsEveryDose(t *testing.T) {
	founding, narrow := &wire.Placement{Cells: []string{"a"}}, func(s *wire.Settings) { s.WindowMs = minute.Milliseconds() }
	a, b, c := et.NewIn(t, "a", founding), et.NewIn(t, "b", founding, narrow), et.NewIn(t, "c", founding, narrow)
	a.Dispense(a.Order("o1", "ann", "aspirin"))
	setWindow(t, a, minute)
	move(t, a, b)
	move(t, b, c)
	c.Tick(hour)
	c.Dispense(c.Order("unrelated", "ann", "saline"))
	setWindow(t, c, day)
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	c.Want("o2", "rejected interaction")
}

func TestANarrowedWindowDoesNotHideThatTheDestinationIsAhead(t *testing.T) {
	a, b := twoCells(t)
	setWindow(t, a, minute)
	b.Tick(50 * minute)
	begin(t, a, b)
	step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.OutOfStep)
}

// Its date would be taken for forgotten after a week, and every order until then for too old.
func TestAnOrderThatIsDatedBeyondTheDestinationsRetentionDoesNotMove(t *testing.T) {
	const year = 365 * day
	founding := &wire.Placement{Cells: []string{"a"}}
	lax := func(s *wire.Settings) { s.AheadMs, s.RetentionMs = year.Milliseconds(), 2*year.Milliseconds() }
	a := et.NewIn(t, "a", founding, lax)
	order := a.Order("o1", "ann", "aspirin")
	order.OrderedAt = a.Now.Add(year / 2).Format(time.RFC3339)
	a.Dispense(order)
	step(t, a, offer(&wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "b"}), engine.Accepted)
	step(t, et.NewIn(t, "b", founding), copyOf(a.Page(et.Hospital, 0)), engine.Malformed)
	step(t, et.NewIn(t, "b", founding, lax), copyOf(a.Page(et.Hospital, 0)), engine.Accepted)
}

func TestAnOrderThatWasDatedFarAheadMovesOnceItsDateHasCome(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	a := et.NewIn(t, "a", founding, func(s *wire.Settings) {
		s.AheadMs, s.RetentionMs = (10 * day).Milliseconds(), (30 * day).Milliseconds()
	})
	b := et.NewIn(t, "b", founding)
	order := a.Order("o1", "ann", "aspirin")
	order.OrderedAt = a.Now.Add(9 * day).Format(time.RFC3339)
	a.Dispense(order)
	a.Tick(11 * day)
	b.Tick(11 * day)
	step(t, a, offer(&wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "b"}), engine.Accepted)
	step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.Accepted)
	b.Tick(time.Minute)
	if receipt := b.Offer(order); receipt.Created {
		t.Error("its resend was admitted anew")
	}
}

// Clocks that lead may let a date in that is up to an hour further ahead, however short the retention.
func TestOnlyADateThatWrongClocksCouldExplainMayOutlastTheDestinationsRetention(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	brief := func(s *wire.Settings) { s.WindowMs, s.RetentionMs = 60_000, 60_000+s.AheadMs+s.DeadlineMs }
	week := func(s *wire.Settings) { s.RetentionMs = (7 * day).Milliseconds() }
	lax := func(s *wire.Settings) {
		s.AheadMs, s.RetentionMs = (10 * day).Milliseconds(), (30 * day).Milliseconds()
	}
	for _, test := range []struct {
		from, to func(*wire.Settings)
		ahead    time.Duration
		want     engine.Refusal
	}{
		{brief, brief, 5 * minute, engine.Accepted},
		{lax, week, 7*day - 9*minute, engine.Malformed},
	} {
		a, b := et.NewIn(t, "a", founding, test.from), et.NewIn(t, "b", founding, test.to)
		a.TickWith(0, allOffBy(-59*minute))
		b.TickWith(0, allOffBy(-59*minute))
		order := a.Order("o1", "ann", "aspirin")
		order.OrderedAt = a.Now.Add(test.ahead).Format(time.RFC3339)
		a.Dispense(order)
		step(t, a, offer(&wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "b"}), engine.Accepted)
		step(t, b, copyOf(a.Page(et.Hospital, 0)), test.want)
	}
}
