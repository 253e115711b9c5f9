package bench

import (
	"math"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/usage"
	"larchfield.example/unidose/internal/lab/waits"
)

func TestASettingChangesOneSystemsLine(t *testing.T) {
	const file = "id = \"x\"\n[[system]]\nname = \"formulary\"\nsettle = true\n[[system]]\nname = \"cabinet\"\nsettle = true\n"
	got, err := setting{"cabinet", "settle", "false"}.apply(file)
	if want := file[:len(file)-len("true\n")] + "false\n"; got != want || err != nil {
		t.Errorf("got %q and %v", got, err)
	}
	if _, err := (setting{key: "stock", value: "1"}).apply(file); err == nil {
		t.Error("a setting that the file lacks was passed over")
	}
}

func TestWaitsAreNormalOnceTheyStayNormal(t *testing.T) {
	inf := math.Inf(1)
	for _, c := range []struct {
		p99s []float64 // by the second; the overload ends at 2
		want float64
	}{
		{[]float64{inf, inf, 9, 9}, 0},
		{[]float64{inf, inf, 500, 9, 500, 9}, 3},
		{[]float64{inf, inf, 9, 500}, inf},
	} {
		var series []waits.Second
		for i, p99 := range c.p99s {
			series = append(series, waits.Second{Second: int64(i), Added: &waits.Quantiles{P99: waits.Millis(p99)}})
		}
		if got := normalAfter(series, 2); got != c.want {
			t.Errorf("%v: got %v, want %v", c.p99s, got, c.want)
		}
	}
}

func TestABacklogServedLaterIsNotCounted(t *testing.T) {
	series := []waits.Second{{Second: 0, Acknowledged: 100}, {Second: 1, Acknowledged: 80}, {Second: 3, Acknowledged: 900}}
	if got := servedRate(series, 1, 3); got != 40 {
		t.Errorf("got %v", got)
	}
}

func TestGrowthIsToldFromAPlateau(t *testing.T) {
	flat := func(size func(second float64) float64) bool {
		var use usage.Use
		for second := 0.0; second < 1800; second += 5 {
			use.Points = append(use.Points, usage.Point{Second: second})
		}
		return trend(use, "disk", func(p usage.Point) float64 { return size(p.Second) }).Flat
	}
	if !flat(func(s float64) float64 { return min(s, 200) + math.Mod(s, 100) }) {
		t.Error("a sawtooth on a plateau was called growth")
	}
	if flat(func(s float64) float64 { return 200 + s/10 }) {
		t.Error("a leak was called flat")
	}
}

func TestOnlyOrdersThatMeetASlowOneAtItsBinAreExcused(t *testing.T) {
	order := func(id, drug string, dueS int64) history.Request {
		return history.Request{Hospital: "h", OrderID: id, Cabinet: "c", Drug: drug, OrderedAt: time.Unix(dueS, 0).Format(time.RFC3339)}
	}
	slow := order("slow", "d1", 10)
	affected := sharesBin([]history.Attempt{{Op: "order", Request: slow, DueUS: 10e6, EndUS: 12e6}}, map[string]bool{"slow": true})
	for o, want := range map[history.Request]bool{
		slow: true, order("behind", "d1", 11): true,
		order("before", "d1", 9): false, order("after", "d1", 13): false, order("beside", "d2", 11): false,
	} {
		if affected(o) != want {
			t.Errorf("%s: want %v", o.OrderID, want)
		}
	}
}
