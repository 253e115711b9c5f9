package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestNoDoseIsReleasedWhileASystemThatItNeedsIsAway(t *testing.T) {
	for _, system := range []string{"cabinet", "billing", "register"} {
		c := et.New(t)
		c.Close(system)
		c.Place(c.Order("o1", "ann", "morphine"), et.Controlled)
		c.Tick(et.Deadline - time.Millisecond)
		c.Want("o1", "pending")
		c.Tick(time.Millisecond)
		c.Want("o1", "failed "+system+"_unavailable")
		c.Open(system, et.Ordered)
		c.WantSent("cabinet")
	}
}

func TestOrdersThatNeedNothingOfAnAbsentSystemFlowAndTheOthersResume(t *testing.T) {
	c := et.New(t)
	c.Close("billing")
	c.Place(c.Order("priced", "ann", "insulin"), et.Priced)
	c.Dispense(c.Order("free", "bob", "saline"))
	c.Open("billing", et.Neither)
	c.WantSent("cabinet", "priced")
}

func TestAnOrderThatIsMerelySlowFailsByDeadline(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.Tick(et.Deadline)
	c.Want("o1", "failed deadline")
}

func TestAfterItsReleaseAnOrderOnlyWaits(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "insulin"), et.Priced)
	c.Close("billing")
	c.Reply("cabinet", "o1", et.Released)
	c.Tick(2 * et.Retention)
	c.Want("o1", "pending")
	c.Open("billing", et.Neither)
	c.WantSent("billing", "o1")
	c.Reply("billing", "o1", et.Done)
	c.Want("o1", "dispensed")
}

func TestANewOrderMustBeDatedWithinTheWindow(t *testing.T) {
	for offset, want := range map[time.Duration]engine.Refusal{
		-24*time.Hour - 1: engine.TooOld, -24 * time.Hour: engine.Accepted,
		5 * time.Minute: engine.Accepted, 5*time.Minute + 1: engine.TooNew,
	} {
		c := et.New(t)
		order := c.Order("o1", "ann", "aspirin")
		order.OrderedAt = c.Now.Add(offset).Format(time.RFC3339Nano)
		if got := c.Offer(order).Refusal; got != want {
			t.Errorf("an order dated %v from now got refusal %d, want %d", offset, got, want)
		}
	}
}

func TestARecordExpiresWithItsDoseAndAResendIsThenRefused(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "aspirin")
	c.Dispense(order)
	c.Tick(et.Retention - time.Millisecond)
	if c.Offer(order).Record == nil {
		t.Fatal("the record expired early")
	}
	c.Tick(time.Millisecond)
	if len(c.Disk.Held()) != 0 {
		t.Errorf("the disk still holds %q", c.Disk)
	}
	for range 2 * et.Retention / time.Hour { // Not even clocks that go back let it in.
		c.Tick(-time.Hour / 2)
	}
	if got := c.Offer(order).Refusal; got != engine.TooOld {
		t.Errorf("the resend got refusal %d", got)
	}
	c.WantSent("formulary")
}

func TestAVoidFailsAnOrderThatIsPastItsDeadline(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	c.WantSent("cabinet", "o1")
	c.Open("cabinet", et.Settle)
	c.WantSent("cabinet", "settle o1")
	c.Tick(24 * time.Hour)
	c.Reply("cabinet", "o1", "")
	c.Want("o1", "failed deadline")
	c.WantSent("cabinet")
}
