package pharmacy_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// A period counts from the cell's time. Zero is no bound.
type period struct{ start, end time.Duration }

func (p period) in(c *et.Cell) pharmacy.Validity {
	at := func(after time.Duration) int64 {
		if after == 0 {
			return 0
		}
		return c.Now.Add(after).UnixNano()
	}
	return pharmacy.Validity{NotBeforeNS: at(p.start), NotAfterNS: at(p.end)}
}

func TestTheNextDoseThroughAnotherDoorIsToldByItsTimes(t *testing.T) {
	const minute, hour = time.Minute, time.Hour
	for name, c := range map[string]struct {
		first, next period
		resend      bool
	}{
		"no timing":                     {period{-hour, hour}, period{}, true},
		"a timing where there was none": {period{}, period{minute, hour}, true},
		"an end given to the minute":    {period{0, 11*minute - 1}, period{0, 10 * minute}, true},
		"an end given to the hour":      {period{0, 2*hour - 1}, period{0, hour}, true},
		"an end that is only implied":   {period{-hour, hour}, period{-hour, 23 * hour}, true},
		"one moment, lengthened first":  {period{minute, 6 * minute}, period{minute, minute}, true},
		"one moment, lengthened next":   {period{minute, minute}, period{minute, 6 * minute}, true},
		"five minutes that are stated":  {period{minute, 6 * minute}, period{0, 6 * minute}, true},
		"one moment, and another end":   {period{minute, 6 * minute}, period{0, hour}, false},
		"another end":                   {period{-hour, hour}, period{-hour, 2 * hour}, false},
		"a start after the end":         {period{0, time.Second}, period{minute, minute + 24*hour}, false},
		"a start long after admission":  {period{}, period{5 * hour, 6 * hour}, false},
	} {
		cell := et.New(t)
		order := cell.Order("7", "ann", "aspirin")
		order.Door, order.Validity = "hl7", c.first.in(cell)
		cell.Dispense(order)
		order.Door, order.Validity = "fhir", c.next.in(cell)
		if got := cell.Offer(order).Refusal; (got == engine.Accepted) != c.resend {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestADoseThatIsDatedAfterARebuiltOrdersReleaseIsNotItsResend(t *testing.T) {
	c := et.New(t)
	cabinet, _ := engine.FindCall(pharmacytest.Rules, "cabinet")
	rebuilt := pharmacytest.Rules.Rebuild(cabinet, []byte(`{"patient":"ann","cabinet":"c1","drug":"aspirin","quantity":1}`), c.Now.UnixMilli())
	c.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: et.Hospital, Id: "7", Request: rebuilt}}})
	for after, want := range map[time.Duration]engine.Refusal{
		-time.Hour: engine.Accepted, 5 * time.Minute: engine.Accepted, 6 * time.Minute: engine.CannotTell, 2 * time.Hour: engine.Taken,
	} {
		order := c.Order("7", "ann", "aspirin")
		order.OrderedAt = c.Now.Add(after).Format(time.RFC3339)
		if got := c.Offer(order).Refusal; got != want {
			t.Errorf("dated %v after, it got %v, want %v", after, got, want)
		}
	}
}

func TestAnOrderFailsIfItsEndPassesBeforeItsCabinetCall(t *testing.T) {
	c := et.New(t)
	for _, o := range []struct {
		id  string
		end time.Duration
	}{{"endless", 0}, {"late", time.Second}, {"timely", time.Minute}} {
		order := c.Order(o.id, o.id, "aspirin")
		order.Validity = period{0, o.end}.in(c)
		c.Offer(order)
	}
	c.Tick(time.Second)
	c.Want("late", "pending")
	c.Tick(100 * time.Millisecond)
	c.Want("late", "failed deadline")
	c.Want("endless", "pending")
	c.Reply("formulary", "timely", et.Free)
	c.WantSent("cabinet", "timely")
}
