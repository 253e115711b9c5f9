package pharmacy_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

const day = 24 * time.Hour

func TestADoseIsRecentForJustUnder24HoursFromItsAdmission(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Tick(day - time.Millisecond)
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	c.Want("o2", "rejected interaction")

	backdated := c.Order("o3", "ann", "warfarin")
	c.Tick(time.Millisecond)
	c.Place(backdated, et.Clashing)
	c.WantSent("cabinet", "o3")
}

func TestAnOrderDatedAlmostADayAgoCountsFromWhenItWasAdmitted(t *testing.T) {
	c := et.New(t)
	old := c.Order("o1", "ann", "aspirin")
	old.Quantity = 4
	c.Tick(day - time.Second)
	c.Dispense(old)
	c.Tick(2 * time.Second)
	c.Place(c.Order("o2", "ann", "aspirin"), et.Free)
	c.Want("o2", "rejected dose_limit")
	if doses := c.Doses("ann", 2).Doses; len(doses) != 1 {
		t.Errorf("the patient's doses are %+v", doses)
	}
}

func TestAnOrderThatWaitsStillCountsWhatWasRecentAtItsAdmission(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Tick(day - time.Millisecond)
	c.Offer(c.Order("o2", "ann", "warfarin"))
	c.WantSent("formulary", "o2")
	c.Tick(et.CallsUntil - time.Millisecond)
	c.Dispense(c.Order("prunes-the-chart", "ann", "saline"))
	c.Reply("formulary", "o2", et.Clashing)
	c.Want("o2", "rejected interaction")
}

func TestADoseInDoubtForADayHoldsUpItsDrugAndThenCountsFromItsAdmission(t *testing.T) {
	c := et.New(t)
	doubted := c.Order("o1", "ann", "aspirin")
	doubted.Quantity = 4
	c.Place(doubted, et.Free)
	c.WantSent("cabinet", "o1")
	c.TimeOut()
	c.Tick(day - time.Second)
	c.Place(c.Order("within-the-day", "ann", "aspirin"), et.Free)
	c.Tick(2 * time.Second)
	c.Place(c.Order("after-the-day", "ann", "aspirin"), et.Free)
	c.Want("after-the-day", "pending")

	c.Reply("cabinet", "o1", et.Released)
	c.Want("within-the-day", "rejected dose_limit")
	if total := c.Lookup("after-the-day").DailyTotal; total != 1 {
		t.Errorf("the daily total is %d", total)
	}
}
