package engine_test

import (
	"fmt"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// withNarrow makes a cell whose bins are empty, and which has learnt the pace of a system that takes 16 calls at once.
func withNarrow(t *testing.T, system string, total bool) *rush {
	r := newRush(t, total, map[string]uint32{system: 16})
	r.release = `{"ref":"r","released":false,"remaining":0}`
	for range 50 {
		r.crowd(1, 4)
		r.step()
	}
	for range 10 {
		r.step()
	}
	return r
}

// crowd is a flood in which no order waits for another.
func (r *rush) crowd(hospitals, orders int) {
	for n := range orders {
		r.offer(fmt.Sprint("h", n%hospitals), fmt.Sprint("p", r.orders))
	}
}

func TestRoundsBehindABacklogFailNoOrderThoughAnOutageFollows(t *testing.T) {
	t.Parallel()
	oneBin := func(r *rush) bool { return r.offerAt("hot", fmt.Sprint(r.orders), "c", "d") }
	onePatient := func(r *rush) bool { return r.offer("hot", "p") }
	for name, c := range map[string]struct {
		total bool
		offer func(*rush) bool
	}{
		"one bin":                 {false, oneBin},
		"one patient":             {false, onePatient},
		"one patient under total": {true, onePatient},
	} {
		for _, system := range []string{"formulary", "cabinet"} {
			for _, flood := range []struct{ hospitals, orders int }{{1, 400}, {1, 3000}, {140, 3000}} {
				t.Run(fmt.Sprint(name, "/", system, "/", flood), func(t *testing.T) {
					r := withNarrow(t, system, c.total)
					r.crowd(flood.hospitals, flood.orders)
					before := len(r.admitted)
					for range 100 {
						c.offer(r)
					}
					if flood.hospitals == 1 && !r.offer("quiet", "p") {
						t.Error("an order that waits for no other was refused")
					}
					r.stall(149)
					r.wantServed(before)
				})
			}
		}
	}
}

// The hospital with the rounds has yet to show that it needs the register.
func TestRoundsBehindABacklogAtASystemThatFewNeedFailNoOrderThoughAnOutageFollows(t *testing.T) {
	t.Parallel()
	r := newRush(t, false, map[string]uint32{"register": 2})
	r.listing = func(order int) string {
		if order%7 == 0 {
			return et.Controlled
		}
		return et.Free
	}
	for range 300 {
		r.crowd(20, 20)
		r.step()
	}
	r.listing = allControlled
	before := len(r.admitted)
	for range 100 {
		r.offerAt("hot", fmt.Sprint(r.orders), "c", "d")
	}
	r.stall(149)
	r.wantServed(before + 5)
}

func TestAFewRoundsAreAdmittedBehindAnotherHospitalsFlood(t *testing.T) {
	t.Parallel()
	for _, total := range []bool{false, true} {
		r := withNarrow(t, "cabinet", total)
		for tick := range 300 {
			r.crowd(1, 40)
			for dose := 0; tick%50 == 49 && dose < 3; dose++ {
				if !r.offerAt("quiet", fmt.Sprint(tick), "c", "d") {
					t.Fatalf("with total=%v, dose %d was refused after %d ticks", total, dose, tick)
				}
			}
			r.step()
		}
		r.wantServed(2000)
	}
}

func TestAHotOrderedBinIsNotRefusedBehindAnotherHospitalsFlood(t *testing.T) {
	t.Parallel()
	r := withNarrow(t, "cabinet", false)
	r.reopen(&wire.OpenEpoch{System: "cabinet", Window: 16, Ordered: true})
	for tick := range 300 {
		r.crowd(1, 40)
		if !r.offerAt("hot", fmt.Sprint(tick), "c", "d") {
			t.Fatalf("an order was refused after %d ticks", tick)
		}
		r.step()
	}
	r.wantServed(2000)
}
