package engine_test

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func wantHoldups(t *testing.T, c *et.Cell, want ...engine.Holdup) {
	t.Helper()
	if got := c.Holdups(); !slices.Equal(got, want) {
		t.Fatalf("the holdups are %+v, want %+v", got, want)
	}
}

func TestALostProbeIsNamedAsWhatHoldsEveryoneUp(t *testing.T) {
	c := registerHung(t, et.Ordered)
	lost := engine.Holdup{System: "register", Call: c.Call("register", "lost", 1), Tasks: 1}
	wantHoldups(t, c, lost)
	c.TimeOut()
	c.Open("register", et.Ordered)
	wantHoldups(t, c, engine.Holdup{System: "register", Call: c.Call("register", "probe", 1), Tasks: 3}, lost)
}

func TestACallInDoubtHoldsUpItsOwnOrderAndThoseBehindIt(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("lost", "ann", "saline"), et.Free)
	wantHoldups(t, c)
	c.TimeOut()
	wantHoldups(t, c, engine.Holdup{System: "cabinet", Call: c.Call("cabinet", "lost", 1), Tasks: 1})
	c.Place(c.Order("behind", "bob", "saline"), et.Free)
	c.TimeOut()
	wantHoldups(t, c, engine.Holdup{System: "cabinet", Call: c.Call("cabinet", "lost", 1), Tasks: 2})
}

func TestASystemWithNoShimIsAHoldup(t *testing.T) {
	c := et.New(t)
	c.Close("formulary")
	c.Offer(c.Order("o", "ann", "saline"))
	c.TimeOut()
	wantHoldups(t, c, engine.Holdup{System: "formulary", Tasks: 1})
}

func TestASystemThatIsOnlyBusyIsAHoldup(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.MaxInFlight = 8 }) // Two calls may be out.
	offerMany(c, "o", 4)
	c.Tick(time.Second)
	wantHoldups(t, c, engine.Holdup{System: "formulary", Slow: true, Tasks: 4})
}

func TestAnOrderThatWaitsForItsPatientsChartIsHeldUpByTheSystemThatTheOneAheadWaitsFor(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("first", "ann", "saline"), et.Free)
	c.Place(c.Order("second", "ann", "saline"), et.Free)
	c.Tick(time.Second)
	wantHoldups(t, c, engine.Holdup{System: "cabinet", Slow: true, Tasks: 2})
}

func TestOrdersAreFailingWhileMostOfThoseThatEndedLatelyFailed(t *testing.T) {
	c := et.New(t)
	want := func(want engine.Failing) {
		t.Helper()
		if got := c.Failing(); got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
	c.Dispense(c.Order("good", "ann", "saline"))
	c.Open("formulary", et.Neither)
	for _, id := range []string{"first", "second"} {
		want(engine.Failing{})
		c.Place(c.Order(id, id, "saline"), `{"is_listed":true}`)
		tick(c, 1)
	}
	want(engine.Failing{Failed: 2, Ended: 3, Reason: "formulary_unavailable"})
	c.Tick(5 * time.Second)
	want(engine.Failing{})
}
