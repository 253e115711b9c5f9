package engine_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/pharmacy"
)

const asideTicks = 4

// placeAtOnce is Place for an order that must have its position, though it waits for its patient.
func placeAtOnce(c *et.Cell, order pharmacy.Order, listing string) {
	if c.Place(order, listing); c.Lookup(order.OrderID).Position == 0 {
		c.Lag(asideTicks)
	}
}

func TestAnOrderThatWaitsForItsPatientDoesNotHoldUpItsBin(t *testing.T) {
	for name, first := range map[string]struct{ drug, listing, want string }{
		"the same drug":                 {"warfarin", et.Free, "pending"},
		"the same drug, read second":    {"warfarin", et.Clashing, "pending"},
		"a drug that it interacts with": {"aspirin", et.Clashing, "rejected interaction"},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			c.Place(c.Order("first", "ann", first.drug), et.Free)
			c.WantSent("cabinet", "first")
			c.Place(c.Order("waits", "ann", "warfarin"), first.listing)
			c.Dispense(c.Order("passes", "bob", "warfarin"))
			c.Lag(asideTicks - 1)
			c.Reply("cabinet", "first", et.Released)
			c.Want("waits", first.want)
			if waits := c.Lookup("waits"); waits.Position != 3 {
				t.Errorf("it is %+v", waits)
			}
			wantWaits(t, c, "waits", record.Wait{Cause: "queue", BehindPosition: 1, BehindID: "first"})
		})
	}
}

func TestAnOrderThatStoodAsideCountsTheDosesOfAllThatPassedIt(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("first", "ann", "warfarin"), et.Free)
	c.WantSent("cabinet", "first")
	c.Place(c.Order("waits", "ann", "warfarin"), et.Clashing)
	c.Dispense(c.Order("passes", "ann", "aspirin"))
	c.Reply("cabinet", "first", et.Empty)
	c.Want("waits", "rejected interaction")
}

func TestAnOrderIsPassedOnlyForAFewTicks(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("first", "ann", "warfarin"), et.Free)
	c.WantSent("cabinet", "first")
	c.Place(c.Order("waits", "ann", "warfarin"), et.Free)
	c.Lag(asideTicks)
	c.Place(c.Order("later", "bob", "warfarin"), et.Free)
	c.WantSent("cabinet")
	c.Reply("cabinet", "first", et.Released)
	c.WantSent("cabinet", "waits", "later")
}
