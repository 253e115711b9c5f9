package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy"
)

func TestADoseIsAdmittedOnlyWhileItIsDueButItsResendAtAnyTime(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "aspirin")
	order.Validity = pharmacy.Validity{NotBeforeNS: c.Now.Add(time.Hour).UnixNano(), NotAfterNS: c.Now.Add(2 * time.Hour).UnixNano()}
	late := order
	late.OrderID = "late"

	if got := c.Offer(order); got.Refusal != engine.NotDue {
		t.Fatalf("an hour early, got %+v", got)
	}
	c.Tick(time.Hour)
	c.Dispense(order)
	c.Tick(time.Hour + time.Second)
	if got := c.Offer(late); got.Refusal != engine.Expired {
		t.Errorf("a second late, got %+v", got)
	}
	if got := c.Offer(order); got.Record == nil {
		t.Errorf("the resend got %+v, and not its record", got)
	}
}

func TestAnOrdersEndDoesNotComeEarlyWhileTheTimeWaitsForClocksThatWereSetBack(t *testing.T) {
	const want = engine.TimeInDoubt
	c := et.New(t)
	c.TickWith(100*time.Millisecond, allOffBy(3*time.Second))
	c.TickWith(100*time.Millisecond, rightClocks)
	order := c.Order("o1", "ann", "aspirin")
	order.Validity = pharmacy.Validity{NotAfterNS: c.Now.Add(time.Second).UnixNano()}
	wantRefusal(t, c, order, want)
	c.TickWith(2*time.Second, rightClocks)
	wantRefusal(t, c, order, engine.Expired)
}
