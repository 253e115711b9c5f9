package waits

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMergedQuantilesAreNeverLowAndAtMostOnePercentHigh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var parts []*Part
	var all []Millis
	for _, mean := range []float64{5, 300, 20_000} {
		waits := []Millis{infinite}
		for range 5000 {
			waits = append(waits, Millis(random.ExpFloat64()*mean))
		}
		slices.Sort(waits)
		part, read := &Part{Report: Report{Orders: len(waits)}}, &Part{}
		part.Counts.Wait = countsOf(waits)
		text, _ := json.Marshal(part)
		if err := json.Unmarshal(text, read); err != nil {
			t.Fatal(err)
		}
		parts, all = append(parts, read), append(all, waits...)
	}
	got, want := Merge(parts).Wait, quantilesOf(all)
	for _, q := range [][2]Millis{{got.P50, want.P50}, {got.P99, want.P99}, {got.P999, want.P999}, {got.Max, want.Max}} {
		if q[0] < q[1] || q[0] > max(q[1]*1.01, q[1]+0.1) {
			t.Errorf("merged %v, exactly %v", got, want)
		}
	}
}

func TestOnePartWithoutLogsLeavesTheAddedWaitUnknown(t *testing.T) {
	measured := &Part{Report: Report{Orders: 1}}
	measured.Counts.Added = countsOf([]Millis{3})
	if whole := Merge([]*Part{measured, {Report: Report{Orders: 1, MissingLogs: []string{"cabinet"}}}}); whole.Added != nil {
		t.Errorf("the added wait is %v", whole.Added)
	}
}

func FuzzMerge(f *testing.F) {
	f.Add([]byte(`{"orders":2,"counts":{"wait_ms":[{"ms":1,"n":1},{"ms":"inf","n":1}]},"series":[{"second":1}]}`))
	f.Fuzz(func(_ *testing.T, text []byte) {
		if part := (&Part{}); json.Unmarshal(text, part) == nil {
			_ = Merge([]*Part{part, part}).String()
		}
	})
}
