package load

import (
	"bytes"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func someTraffic() Traffic {
	return Traffic{Seed: 1, IDPrefix: "t", Rate: 3000, Duration: 20 * time.Second, Skew: 0.5, FirstHospital: 1, Hospitals: 140}
}

func TestTrafficHasTheShapeOfMedicationRounds(t *testing.T) {
	traffic := someTraffic()
	traffic.Duration = 100 * time.Second // long enough that chance is well inside the tolerances
	events := slices.Collect(traffic.Events())
	if !slices.IsSortedFunc(events, byTime) {
		t.Error("the events are out of order")
	}
	type round struct {
		atMS    float64
		patient string
	}
	first, rounds, hospitals := map[string]Event{}, map[round][]string{}, map[string]int{}
	var resends, reads, gets int
	for _, e := range events {
		original, seen := first[e.OrderID]
		switch {
		case e.ReadPatient != "":
			reads++
		case e.ReadOrder != "":
			gets++
		case seen:
			resends++
			if e.AtMS = original.AtMS; e != original {
				t.Fatalf("%+v was resent as %+v", original, e)
			}
		default:
			first[e.OrderID] = e
			hospitals[e.Hospital]++
			key := round{e.AtMS, e.Patient}
			if slices.Contains(rounds[key], e.Drug) || len(rounds[key]) == 8 {
				t.Fatalf("%s follows %v in one round", e.Drug, rounds[key])
			}
			rounds[key] = append(rounds[key], e.Drug)
		}
	}
	near := func(what string, got, want int, tolerance float64) {
		if math.Abs(float64(got-want)) > tolerance*float64(want) {
			t.Errorf("%d %s, want about %d", got, what, want)
		}
	}
	near("orders", len(first), 300_000, 0.03)
	near("rounds", len(rounds), 66_667, 0.03)
	near("resends", resends, 3000, 0.15)
	near("reads", reads, 3000, 0.15)
	near("gets", gets, 1500, 0.2)
	near("hospitals", len(hospitals), 140, 0)
	near("orders at the busiest hospital", hospitals["h001"], 13_500, 0.15)
}

func TestTheSeedDecidesTheTrafficAndAHotStreamOnlyAddsToIt(t *testing.T) {
	plain, hot, reseeded := someTraffic(), someTraffic(), someTraffic()
	hot.HotRate, reseeded.Seed = 400, 2
	events, all := slices.Collect(plain.Events()), slices.Collect(hot.Events())
	if extra := len(all) - len(events); extra < 7600 || extra > 8400 || !slices.IsSortedFunc(all, byTime) {
		t.Errorf("the hot stream added %d events, or disordered them", extra)
	}
	if !slices.Equal(events, slices.DeleteFunc(all, func(e Event) bool { return e.Cabinet == HotCabinet })) {
		t.Error("the other orders changed")
	}
	if slices.Equal(events, slices.Collect(reseeded.Events())) {
		t.Error("another seed gave the same traffic")
	}
}

func TestABurstHasAQuarterOfItsSecondsOrders(t *testing.T) {
	traffic := FreshTraffic()
	traffic.Seed, traffic.Duration, traffic.Bursts = 1, 10*time.Second, true
	var orders, early, resends, reads, lastMS float64
	for e := range traffic.Events() {
		switch {
		case e.AtMS < lastMS:
			t.Fatalf("%+v comes after %v", e, lastMS)
		case !e.isOrder():
			reads++
		case e.AtMS > e.OrderedMS:
			resends++
		default:
			if orders++; int(e.AtMS)%1000 < 50 {
				early++
			}
		}
		lastMS = e.AtMS
	}
	if max(math.Abs(early/orders-0.25), math.Abs(resends/orders-0.1), math.Abs(reads/orders-0.1)) > 0.02 {
		t.Errorf("of %v orders, %v were early, %v resent and %v read", orders, early, resends, reads)
	}
}

func TestImpossibleTrafficIsRefused(t *testing.T) {
	if err := FreshTraffic().Validate(); err != nil {
		t.Error(err)
	}
	for _, spoil := range []func(*Traffic){
		func(t *Traffic) { t.Rate = 0 }, func(t *Traffic) { t.Rate = math.NaN() }, func(t *Traffic) { t.Duration = 0 },
		func(t *Traffic) { t.Hospitals = 0 }, func(t *Traffic) { t.Skew = -1 }, func(t *Traffic) { t.IDPrefix = "a/b" },
	} {
		traffic := someTraffic()
		if spoil(&traffic); traffic.Validate() == nil {
			t.Errorf("accepted %+v", traffic)
		}
	}
}

func TestATraceFileGivesBackItsTraffic(t *testing.T) {
	path, events := filepath.Join(t.TempDir(), "trace.jsonl"), someTraffic().Events()
	if err := WriteTrace(path, events); err != nil {
		t.Fatal(err)
	}
	read, err := ReadTrace(path)
	if err != nil || !slices.Equal(slices.Collect(read), slices.Collect(events)) {
		t.Errorf("the trace differs: %v", err)
	}
}

func TestABadTraceLineIsNamed(t *testing.T) {
	_, err := parseTrace(strings.NewReader(`{"at_ms":1,"hospital":"h","read_patient":"p"}` + "\n" + `{"at_ms":2,"hospital":"h"}`))
	if err == nil || !strings.HasPrefix(err.Error(), "line 2") {
		t.Errorf("got %v", err)
	}
}

func FuzzTrace(f *testing.F) {
	f.Add([]byte(`{"at_ms":9,"hospital":"h","order_id":"o","quantity":1}` + "\n" + `{"at_ms":2,"hospital":"h","order_id":"o"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		events, _ := parseTrace(bytes.NewReader(text))
		for i, e := range events {
			if e.OrderedMS < 0 || e.OrderedMS > e.AtMS || (i > 0 && events[i-1].AtMS > e.AtMS) {
				t.Fatalf("event %d is %+v", i, e)
			}
		}
	})
}
