package sim

import (
	"cmp"
	"flag"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"testing"

	"larchfield.example/unidose/internal/lab/fresh"
	"larchfield.example/unidose/internal/lab/pharmacysim"
)

var seeds = flag.Int("seeds", 0, "how many fresh seeds to run (default: some for each core, or 50 with -short)")

func TestMain(m *testing.M) {
	debug.SetGCPercent(GCPercent)
	// When the largest scenarios run side by side, that much garbage would take tens of gigabytes.
	debug.SetMemoryLimit(int64(4+runtime.GOMAXPROCS(0)/4) << 30)
	if flag.Parse(); *quarry != "" {
		hunt(*quarry)
		return
	}
	if testing.Short() {
		*seeds, *sceneSeeds = cmp.Or(*seeds, 50), cmp.Or(*sceneSeeds, 1)
	}
	*seeds, *sceneSeeds = cmp.Or(*seeds, seedsPerCore*runtime.GOMAXPROCS(0)), cmp.Or(*sceneSeeds, seedsPerScenario)
	m.Run()
}

func TestFreshSeeds(t *testing.T) {
	t.Parallel()
	reached := sweepFresh(t, "plain", *seeds, func(seed uint64) Result { return Run(pharmacysim.Workload, seed, nil) })
	t.Logf("%d seeds reached:\n%v", *seeds, reached)
}

func TestASeedReplaysExactlyWithOrWithoutATrace(t *testing.T) {
	t.Parallel()
	fingerprints := map[uint64]bool{}
	var results []Result
	Sweep(t.Context(), pharmacysim.Workload, fresh.Seed(t), seedsPerCore, func(result Result) { results = append(results, result) })
	for _, first := range results {
		again := Run(pharmacysim.Workload, first.Seed, io.Discard)
		if again.Fingerprint != first.Fingerprint || !maps.Equal(again.Reached, first.Reached) {
			t.Errorf("seed %d ran differently the second time", first.Seed)
		}
		fingerprints[first.Fingerprint] = true
	}
	if len(fingerprints) != len(results) {
		t.Errorf("%d seeds left only %d fingerprints", len(results), len(fingerprints))
	}
}
