package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

const manyEntries = 100

func wantDated(t *testing.T, c *et.Cell, id string, at time.Time) {
	t.Helper()
	if got := c.Lookup(id).AdmittedAt; c.IsUndated(et.Hospital, id) || !got.Equal(at) {
		t.Errorf("%s is dated %v, want %v", id, got, at)
	}
}

func TestAnUndatedOrderAsksTheFormularyAndIsNeitherJudgedNorShown(t *testing.T) {
	for listing, state := range map[string]string{et.Free: "pending", et.Unlisted: "rejected not_on_formulary"} {
		c := et.New(t)
		admitted := c.Now
		c.Uncommitted = manyEntries
		c.Place(c.Order("o1", "ann", "aspirin"), listing)
		c.Tick(time.Second)
		c.WantSent("cabinet")
		if lookup := c.BeginLookup(et.Hospital, "o1"); !lookup.AwaitsDate || lookup.Record(nil) != nil || !c.AwaitsDates() || c.LastPosition() != 0 {
			t.Errorf("it can be read, or does not wait: %+v", lookup)
		}
		c.Uncommitted = 1
		c.Tick(time.Second)
		c.Want("o1", state)
		if wantDated(t, c, "o1", admitted); state == "pending" {
			c.WantSent("cabinet", "o1")
		}
	}
}

func TestAnOverrideIsShownOnlyOnceItIsDated(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	override := &wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: "o2", By: "pharmacist", Why: "checked"}}}
	for _, uncommitted := range []uint64{manyEntries, 1} {
		c.Uncommitted = uncommitted
		if got, undated := c.Commit(override), uncommitted > 1; got.Undated != undated || (got.Record == nil) != undated {
			t.Errorf("with %d entries uncommitted it got %+v", uncommitted, got)
		}
	}
}

func TestAThawDatesAnewOnlyTheOrdersThatWereUndated(t *testing.T) {
	c := et.New(t)
	before := c.Now
	c.Uncommitted = manyEntries
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.Offer(c.Order("o2", "bob", "aspirin"))
	c.Uncommitted, c.Thawed = 2, true
	c.Tick(10 * time.Second)
	thawed := c.Now
	c.Uncommitted, c.Thawed = 1, false
	c.Tick(time.Second)
	wantDated(t, c, "o1", before)
	wantDated(t, c, "o2", thawed)
}

func TestAThawDatesNoOrderWhileTheCellCannotTellTheTime(t *testing.T) {
	c := et.New(t)
	c.Uncommitted = manyEntries
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.Machines[0].Error, c.Thawed = -10*time.Second, true
	c.TickWith(10*time.Second, et.Clocks{0, 0, 0})
	c.Uncommitted, c.Thawed = 1, false
	c.TickWith(time.Second, et.Clocks{0, 0, 0})
	c.Tick(time.Second)
	told := c.Now
	c.Tick(time.Second)
	wantDated(t, c, "o1", told)
}

func TestAThawRevivesNoOrderFromBeforeALongStop(t *testing.T) {
	c := et.New(t)
	c.Uncommitted = manyEntries
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	c.Thawed = true
	c.Tick(time.Hour)
	c.Uncommitted, c.Thawed = 1, false
	c.Tick(time.Second)
	c.Want("o1", "failed deadline")
	c.WantSent("cabinet")
}
