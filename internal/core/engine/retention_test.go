package engine_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// keepFor sets the retention, with a window and a deadline that fit in it.
func keepFor(t *testing.T, c *et.Cell, id uint64, retention time.Duration) {
	t.Helper()
	ms := retention.Milliseconds()
	receipt := changeSettings(c, id, func(s *wire.Settings) {
		s.RetentionMs, s.WindowMs, s.DeadlineMs, s.AheadMs = ms, ms/4, engine.LagMS+ms/8, ms/8
	})
	if receipt.Refusal != engine.Accepted {
		t.Fatalf("a retention of %v: %+v", retention, receipt)
	}
}

// sweep lets that much time pass, and then enough ticks for all that is due to expire.
func sweep(c *et.Cell, after time.Duration) {
	c.Tick(after)
	for range 64 {
		c.Tick(0)
	}
}

func TestAShorterRetentionDestroysNothingThatWasWrittenBeforeIt(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Empty)
	c.ReplyTo(call, et.Released)
	closeCall(c, call)
	wantKept := func(want bool) {
		t.Helper()
		events := 0
		for range c.View(c.Disk).EventsAbout(et.Hospital, "ann", nil, 0) {
			events++
		}
		record, incidents := c.Record(et.Hospital, "o1") != nil, len(c.Incidents())
		if record != want || (events == 2) != want || (incidents == 1) != want {
			t.Fatalf("want kept: %v, but there are %d events, %d incidents, and a record: %v", want, events, incidents, record)
		}
	}

	keepFor(t, c, 1, time.Hour)
	keepFor(t, c, 2, time.Second) // The second step must not make it forget the first.
	sweep(c, et.Retention-time.Millisecond)
	wantKept(true)
	sweep(c, time.Millisecond)
	wantKept(false)
}

func TestARetentionThatIsShortenedAndPutBackLosesNoDose(t *testing.T) {
	c := et.New(t)
	full := c.Order("o1", "ann", "aspirin")
	full.Quantity = 4
	c.Dispense(full)
	usual := c.Settings()
	keepFor(t, c, 1, time.Second)
	sweep(c, time.Hour)
	c.Dispense(c.Order("prunes-the-chart", "ann", "saline"))

	changeSettings(c, 2, func(s *wire.Settings) { proto.Merge(s, usual) })
	c.Place(c.Order("o2", "ann", "aspirin"), et.Free)
	c.Want("o2", "rejected dose_limit")
}

func TestAnOrderThatAShorterRetentionHasForgottenIsNeverAdmittedAgain(t *testing.T) {
	c := et.New(t)
	usual := c.Settings()
	keepFor(t, c, 1, time.Second)
	sweep(c, et.Retention)
	order := c.Order("o1", "ann", "aspirin")
	c.Dispense(order)
	if sweep(c, time.Second); c.Record(et.Hospital, "o1") != nil {
		t.Fatal("the shorter retention never took effect")
	}
	wantRefusal(t, c, order, engine.TooOld)
	changeSettings(c, 2, func(s *wire.Settings) { proto.Merge(s, usual) })
	wantRefusal(t, c, order, engine.TooOld)
}
