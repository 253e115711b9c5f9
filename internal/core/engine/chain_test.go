package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// inLanes makes a cell whose bins are empty, so that no order is rejected without a call.
func inLanes(t *testing.T, ordered bool) *rush {
	r := newRush(t, false, nil)
	r.release = `{"ref":"r","released":false,"remaining":0}`
	for _, system := range []string{"cabinet", "register"} {
		r.reopen(&wire.OpenEpoch{System: system, Ordered: ordered})
	}
	return r
}

// interactingInLanes makes one in which the drugs a and b interact.
func interactingInLanes(t *testing.T) *rush {
	r := inLanes(t, true)
	r.listing = func(int) string {
		return `{"listed":true,"max_daily":4,"interacts":["a","b"],"controlled":false,"price_cents":0}`
	}
	return r
}

// offerZigzag sends each patient to the bin that the last one ended at, and then to the other.
func (r *rush) offerZigzag() {
	n := len(r.admitted)
	r.offerAt("h", fmt.Sprint("p", n/2), "c", []string{"a", "b", "b", "a"}[n%4])
}

func TestWaitsThatChainThroughBinsAndPatientsFailNoOrderThoughAnOutageFollows(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ordered     bool
		doses, bins int
	}{
		"two doses each at one bin":        {true, 2, 1},
		"ten doses each at one bin":        {true, 10, 1},
		"four doses each at five bins":     {true, 4, 5},
		"ten doses each at unordered bins": {false, 10, 20},
	} {
		for pace, perTick := range map[string]int{"steadily": 40, "at once": 2000} {
			t.Run(name+"/"+pace, func(t *testing.T) {
				r, random := inLanes(t, c.ordered), rand.New(rand.NewPCG(1, 2))
				for range 4000 / perTick {
					for range perTick {
						r.offerAt("h", fmt.Sprint("p", len(r.admitted)/c.doses), fmt.Sprint(random.IntN(c.bins)), "d")
					}
					r.step()
					r.Verify()
				}
				if !r.offerAt("h", "another", "another", "d") {
					t.Error("an order outside the chain was refused")
				}
				r.stall(149)
				r.wantServed(64)
			})
		}
	}
}

func TestWaitsThatChainThroughInteractingDrugsFailNoOrder(t *testing.T) {
	r := interactingInLanes(t)
	for range 200 {
		for range 4 {
			r.offerZigzag()
		}
		r.step()
	}
	r.stall(149)
	r.wantServed(200)
}

func TestAChainAtASlowCabinetIsCutShorter(t *testing.T) {
	r := inLanes(t, true)
	r.answers = make([][]*wire.Command, 8)
	for range 300 {
		for range 4 {
			r.offerAt("h", fmt.Sprint("p", len(r.admitted)/2), "c", "d")
		}
		r.step()
	}
	r.wantServed(64)
}

func TestWaitsThatDoNotAddUpGetNoOrderRefused(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]func(n int) (patient, bin int){
		"a hot bin with a patient for each order":   func(n int) (int, int) { return n, 0 },
		"a hot bin where a few patients come twice": func(n int) (int, int) { return n - n%200/199, 0 },
		"a bin for each patient":                    func(n int) (int, int) { return n / 4, n / 4 },
	} {
		t.Run(name, func(t *testing.T) {
			r := inLanes(t, true)
			for range 400 {
				for range 40 {
					patient, bin := order(r.orders)
					r.offerAt("h", fmt.Sprint(patient), fmt.Sprint(bin), "d")
				}
				r.step()
			}
			r.wantServed(r.orders)
		})
	}
}

// The test cell also gives each entry to an engine that has just been restored, and compares the two.
func TestAChainIsAsLongAfterARestartAndHasRoomAgainOnceItsFirstRoundIsOver(t *testing.T) {
	c := et.New(t)
	order := func(n int) pharmacy.Order { return c.Order(fmt.Sprint("o", n), fmt.Sprint("p", n/2), "d") }
	// Half of the chain has positions, and the other half awaits the formulary.
	for n := range 64 {
		placeAtOnce(c, order(n), et.Free)
	}
	for n := 64; n < 129; n++ {
		if receipt := c.Offer(order(n)); !receipt.Created {
			t.Fatalf("order %d got %+v", n, receipt)
		}
	}
	if receipt := c.Offer(order(129)); receipt.Why != engine.CauseLane {
		t.Fatalf("the order that would open one round too many got %+v", receipt)
	}
	c.WantSent("cabinet", "o0")
	c.Reply("cabinet", "o0", et.Released)
	c.WantSent("cabinet", "o1", "o2")
	c.Reply("cabinet", "o1", et.Released)
	c.Reply("cabinet", "o2", et.Released)
	if receipt := c.Offer(order(129)); !receipt.Created {
		t.Errorf("the order then got %+v", receipt)
	}
}

func TestAChainWhoseRoundsAreATenthSlowerThanALoneCallFitsInHalfTheDeadline(t *testing.T) {
	const deadline, loneCall = 10 * time.Second, 200 * time.Millisecond // That is the guess before any reply.
	c := et.New(t, func(s *wire.Settings) { s.DeadlineMs, s.CallTicks = deadline.Milliseconds(), 30 })
	rounds := 0
	for c.Offer(c.Order(fmt.Sprint("o", rounds), "p", "d")).Refusal == engine.Accepted {
		rounds++
	}
	if takes := time.Duration(rounds) * loneCall * 11 / 10; takes > deadline/2 || takes < deadline/3 {
		t.Errorf("it admitted %d rounds, which take %v", rounds, takes)
	}
}
