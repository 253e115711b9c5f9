package pharmacy_test

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAnOrderWithNoDateIsNeverARequest(t *testing.T) {
	undated := et.New(t).Order("o1", "ann", "aspirin")
	undated.OrderedAt = ""
	if _, err := undated.Request(); err == nil || !strings.Contains(err.Error(), "ordered_at") {
		t.Errorf("got %v", err)
	}
}

func TestAResendHasTheSameInstantAndIsTooOldAfterRetention(t *testing.T) {
	c := et.New(t)
	first := c.Order("o1", "ann", "aspirin")
	respelt := first
	respelt.OrderedAt = c.Now.In(time.FixedZone("", 3600)).Format(time.RFC3339)
	c.Dispense(first)
	c.Tick(time.Hour)
	if c.Offer(first).Record == nil || c.Offer(respelt).Record == nil {
		t.Error("a resend did not get the record")
	}
	if c.Offer(c.Order("o1", "ann", "aspirin")).Refusal != engine.Taken {
		t.Error("an order of another date passed for a resend")
	}
	c.Tick(et.Retention)
	if got := c.Offer(first).Refusal; got != engine.TooOld {
		t.Errorf("the replay got refusal %d", got)
	}
}

func TestAnOrderThatCanOnlyBeAResendIsNeverAdmitted(t *testing.T) {
	c := et.New(t)
	first, other := c.Order("o1", "ann", "aspirin"), c.Order("o2", "ann", "aspirin")
	c.Dispense(first)
	first.ResendOnly, other.ResendOnly = true, true
	if c.Offer(first).Record == nil {
		t.Error("a late resend did not get the record")
	}
	if got := c.Offer(other).Refusal; got != engine.Expired {
		t.Errorf("a new order got refusal %d", got)
	}
}

func TestARecordShowsOnlyDatesThatAnyClientCanRead(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "aspirin")
	order.OrderedAt = "2027-01-04t08:00:00.50z"
	c.Dispense(order)
	record := c.Lookup("o1")
	if want := "2027-01-04T08:00:00.50Z"; record.OrderedAt != want || c.Doses("ann", record.Position).Doses[0].OrderedAt != want {
		t.Errorf("the record is %+v", record)
	}
	if c.Offer(order).Record == nil {
		t.Error("its resend did not get the record")
	}
	for _, order.OrderedAt = range []string{"2027-01-04T8:00:00Z", "2027-01-04T08:00:00,5Z", "2027-01-05T08:00:00+24:00", "2027-01-04T09:00:00+00:60"} {
		if _, err := order.Request(); err == nil {
			t.Errorf("%s was taken", order.OrderedAt)
		}
	}
}
