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

// After an outage the backlog fails all at once. The orders that follow are at first too young to be a Holdup.
func TestOrdersAreStillFailingUntilOneOfThoseThatFollowGetsThrough(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.CallTicks = 30 })
	fail := func(id string) {
		c.Offer(c.Order(id, id, "saline"))
		c.Tick(et.Deadline)
		c.Want(id, "failed formulary_unavailable")
	}
	want := func(failed int, when string) {
		t.Helper()
		if got := c.Failing(); got.Failed != failed {
			t.Errorf("%s it reports %+v", when, got)
		}
	}
	c.Close("formulary")
	fail("first")
	fail("second")
	c.Tick(4 * time.Second)
	c.Open("formulary", et.Settle)
	c.Place(c.Order("waiting", "ann", "saline"), et.Free)
	c.Tick(2 * time.Second)
	c.Place(c.Order("unlisted", "bob", "saline"), `{"ref":"r","listed":false}`)
	c.Want("unlisted", "rejected not_on_formulary")
	wantHoldups(t, c)
	want(2, "while the next order waits")
	c.Place(c.Order("good", "cy", "aspirin"), et.Free)
	c.Reply("cabinet", "good", et.Released)
	want(0, "once an order has got through")

	c.Reply("cabinet", "waiting", et.Released)
	c.Close("formulary")
	fail("long-ago")
	c.Tick(time.Minute)
	c.Offer(c.Order("later", "di", "saline"))
	want(0, "for an order that came long after the failure")
}
