package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// The orders all come before the cell has seen how slowly it will serve them.
func TestAFloodThatComesAtOnceIsRefusedOrServed(t *testing.T) {
	for name, r := range map[string]*rush{
		"conflicts under total ordering": newRush(t, true, nil),
		"a narrow cabinet":               newRush(t, false, map[string]uint32{"cabinet": 4}),
	} {
		for range 1000 {
			r.offer("h", fmt.Sprint("p", len(r.admitted)/4))
		}
		if failures := r.failures(); len(failures) > 0 {
			t.Errorf("with %s, %d orders were admitted, and %v failed", name, len(r.admitted), failures)
		}
	}
}

// stall lets the cell's time run with no reply. The ticks lag, so no call goes into doubt.
func (r *rush) stall(ticks int) {
	for range ticks {
		r.nowMS += 100
		r.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(r.nowMS), Lagging: true})
		r.End()
	}
}

// reopen must come while no call is out.
func (r *rush) reopen(open *wire.OpenEpoch) {
	open.Number, open.Nonce = r.Epoch(open.System).Number+1, 1
	r.apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
}

// flood offers the orders of that many hospitals in turn. Four that are admitted share a patient.
func (r *rush) flood(hospitals, orders int) {
	for n := range orders {
		r.offer(fmt.Sprint("h", n/4%hospitals), fmt.Sprint("p", len(r.admitted)/4))
	}
}

func (r *rush) wantServed(atLeast int) {
	r.t.Helper()
	if failures := r.failures(); len(failures) > 0 || len(r.admitted) < atLeast {
		r.t.Errorf("%d orders were admitted, and %v failed", len(r.admitted), failures)
	}
}

func allControlled(int) string { return et.Controlled }

// bottlenecks makes cells that can't serve a thousand orders within the deadline.
var bottlenecks = map[string]func(*testing.T) *rush{
	"formulary": func(t *testing.T) *rush { return newRush(t, false, map[string]uint32{"formulary": 4}) },
	"cabinet":   func(t *testing.T) *rush { return newRush(t, false, map[string]uint32{"cabinet": 4}) },
	"register": func(t *testing.T) *rush {
		r := newRush(t, false, map[string]uint32{"register": 4})
		r.listing = allControlled
		return r
	},
	"a register that few needed": func(t *testing.T) *rush {
		r := newRush(t, false, map[string]uint32{"register": 4})
		for range 100 {
			r.flood(1, 4)
			r.step()
		}
		r.listing = allControlled
		return r
	},
	"conflicts": func(t *testing.T) *rush { return newRush(t, true, nil) },
	"unordered under total": func(t *testing.T) *rush {
		r := newRush(t, true, nil)
		r.reopen(&wire.OpenEpoch{System: "cabinet"})
		return r
	},
}

func TestAFirstFloodFailsNoOrderThoughAnOutageFollows(t *testing.T) {
	t.Parallel()
	for name, newCell := range bottlenecks {
		for _, hospitals := range []int{1, 140} {
			t.Run(fmt.Sprint(name, "/", hospitals), func(t *testing.T) {
				r := newCell(t)
				r.flood(hospitals, 1000)
				r.stall(149)
				r.wantServed(30)
			})
		}
	}
}

func TestNoOrderIsAdmittedForTheTimeThatIsAddedToTheDeadlineForLag(t *testing.T) {
	for _, system := range []string{"cabinet", "register"} {
		t.Run(system, func(t *testing.T) {
			r := bottlenecks[system](t)
			r.Settings().DeadlineMs = 3000 + engine.LagMS
			r.flood(140, 1000)
			r.stall(14)
			r.wantServed(20)
		})
	}
}

// No order can be parked for one of these, so it would only wait out its deadline.
func TestAFloodIsRefusedOrServedThoughTheSettingsDeferASystemThatOrdersWaitFor(t *testing.T) {
	for _, system := range []string{"formulary", "cabinet", "register"} {
		t.Run(system, func(t *testing.T) {
			r := bottlenecks[system](t)
			r.Settings().Deferrable, r.Settings().MaxDeferred = []string{"billing", system}, 10_000
			r.flood(140, 2000)
			r.wantServed(30)
		})
	}
}

func TestAFirstFloodLeavesRoomForAnotherHospital(t *testing.T) {
	for name, newCell := range bottlenecks {
		r := newCell(t)
		if r.flood(1, 1000); !r.offer("quiet", "p") {
			t.Errorf("%s: the other hospital was refused", name)
		}
	}
}

// Twenty hospitals share the queue, so it grows to nearly all that is allowed.
func TestAQueueAtASystemThatFewOrdersNeedOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	r := newRush(t, false, map[string]uint32{"register": 2})
	r.listing = func(order int) string {
		if order%7 == 0 {
			return et.Controlled
		}
		return et.Free
	}
	for range 500 {
		for hospital := range 20 {
			r.offer(fmt.Sprint("h", hospital), fmt.Sprint(r.orders))
		}
		r.step()
	}
	r.stall(149)
	r.wantServed(3000)
}

func TestAFloodOfOrdersThatNeedWhatFewDidFailsNoneAndStarvesNobody(t *testing.T) {
	r := newRush(t, false, map[string]uint32{"register": 4})
	for range 20 {
		r.flood(1, 20)
		r.step()
	}
	r.listing = allControlled
	for tick := range 100 {
		r.flood(1, 500)
		if r.step(); !r.offer(fmt.Sprint("quiet", tick), "p") && tick >= 30 {
			t.Fatalf("another hospital was refused after %d ticks", tick)
		}
	}
	r.wantServed(600)
}

func TestARegisterThatIsGoneForGoodGetsNoOrderRefused(t *testing.T) {
	r := newRush(t, false, map[string]uint32{"register": 4})
	r.listing = func(order int) string {
		if order%10 == 0 {
			return et.Controlled
		}
		return et.Free
	}
	r.apply(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "register", Number: 1, Nonce: 1}}})
	for tick := range 400 {
		for range 20 {
			if !r.offer("h", fmt.Sprint(r.orders)) && tick > 150 {
				t.Fatalf("an order was refused after %d ticks", tick)
			}
		}
		r.step()
	}
}

func TestAFloodIsAdmittedByTheSocketsThatOtherCellsCannotTake(t *testing.T) {
	r := newRush(t, false, nil)
	r.reopen(&wire.OpenEpoch{System: "cabinet", Window: 16, SureWindow: 4})
	r.flood(140, 2000)
	r.Epoch("cabinet").Window = 4
	r.wantServed(200)
}

func TestAFloodThatComesBeforeAnyShimHasStartedFailsNoOrder(t *testing.T) {
	r := foundRush(t, false, []*wire.FirstWindow{{System: "cabinet", Calls: 4}})
	r.flood(140, 1000)
	r.stall(149)
	r.open(map[string]uint32{"cabinet": 4})
	r.wantServed(200)
}

func TestABurstThatANarrowCabinetServesInNineSecondsIsNotRefused(t *testing.T) {
	r := newRush(t, false, map[string]uint32{"cabinet": 4})
	for range 90 {
		r.flood(1, 4)
		r.step()
	}
	r.wantServed(r.orders)
}

func TestThePeakIsNotRefusedFromAColdStart(t *testing.T) {
	t.Parallel()
	for total, sockets := range map[bool]uint32{false: 700, true: 0} {
		r := newRush(t, total, map[string]uint32{"formulary": sockets, "cabinet": sockets, "register": sockets / 10})
		r.drugs = []string{"a", "b", "c", "d"}
		for range 20 {
			r.flood(1, 300)
			r.step()
		}
		r.wantServed(r.orders)
	}
}

// interacting makes a cell under total ordering in which each patient's four drugs all interact.
func interacting(t *testing.T) *rush {
	r := newRush(t, true, nil)
	r.drugs = []string{"a", "b", "c", "d"}
	r.listing = func(int) string {
		return `{"listed":true,"max_daily":4,"interacts":["a","b","c","d"],"controlled":false,"price_cents":0}`
	}
	return r
}

func TestUnderTotalOrderingAFloodOfInteractingDrugsIsRefusedBeforeAndDuringAnOutage(t *testing.T) {
	r := interacting(t)
	for tick := range 400 {
		if r.flood(1, 20); tick < 200 || tick >= 340 {
			r.step()
		} else {
			r.stall(1)
		}
	}
	r.wantServed(400)
}

// Each must wait for the last one's reply, and none is rejected at once, since no dose ever leaves.
func TestOnePatientsFloodAtEmptyBinsFailsNoOrderThoughAnOutageFollows(t *testing.T) {
	r := newRush(t, false, nil)
	r.release = `{"ref":"r","released":false,"remaining":0}`
	for range 10 {
		for range 30 {
			r.offer("h", "p")
		}
		r.step()
	}
	r.stall(149)
	r.wantServed(64)
}

func TestOnePatientsOrdersForManyDrugsAreNotRefusedAsIfTheyWaitedForEachOther(t *testing.T) {
	r := newRush(t, false, map[string]uint32{"cabinet": 8})
	r.drugs = strings.Split("abcdefghijklmnopqrstuvwxyz", "")
	for range 20 {
		for range 10 {
			r.offer("h", "p")
		}
		r.step()
	}
	r.wantServed(r.orders)
}
