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
