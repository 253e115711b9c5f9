package waits

import (
	"fmt"
	"slices"
	"testing"
)

func TestStagesAddUpToTheAddedWait(t *testing.T) {
	log := func(ref string, atMS, latencyMS int) string {
		return file(t, fmt.Sprintf(`{"reply":{"ref":%q},"at_us":%d,"latency_ms":%d}`, ref, atMS*1000, latencyMS))
	}
	logs := map[string]string{"formulary": log("f", 1, 20), "cabinet": log("c", 23, 30), "billing": log("b", 55, 40), "register": log("r", 56, 50)}
	report, stages, err := Explain(file(t, attempt("a", 0, 110, 200, dispensed)), oneEach(logs), nil)
	if err != nil {
		t.Fatal(err)
	}
	var means []Millis
	for _, stage := range stages {
		means = append(means, stage.Mean)
	}
	if !slices.Equal(means, []Millis{1, 2, 3, 4}) || report.Added.Max != 10 {
		t.Errorf("stages %v, added wait %v", means, report.Added)
	}
}

func TestTheSlowestAreToldApartByTheirCompany(t *testing.T) {
	ways := make([][len(stageNames)]passage, 1000)
	for n := range ways {
		ways[n][1] = passage{beganUS: int64(n) * 100, took: 1, made: true}
	}
	for _, n := range []int{100, 101, 102, 103, 104, 105, 106, 107, 108, 500, 700} {
		ways[n][1].took = 80
	}
	all := make([]Stage, len(stageNames))
	if blameSlowest(ways, all); all[1].SlowWithOthers != 9 || all[1].SlowAlone != 2 {
		t.Errorf("got %+v", all)
	}
}
