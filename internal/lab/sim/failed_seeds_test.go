package sim

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/pharmacysim"
)

//go:embed testdata/failed-seeds.txt
var failedSeeds string

func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for line := range strings.Lines(failedSeeds) {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		t.Run(strings.Join(words, " "), func(t *testing.T) {
			t.Parallel()
			seed, err := strconv.ParseUint(words[0], 10, 64)
			if err != nil {
				t.Fatal(err)
			}
			run := Run
			if slices.Contains(words, "crowd") {
				run = RunCrowd
			}
			expectPass(t, run(pharmacysim.Workload, seed, nil))
		})
	}
}

func expectPass(t *testing.T, result Result) {
	t.Helper()
	if result.Err != nil && reportFailure(t, result) {
		t.Logf("replay it with: unidose-lab sim --seed %d --trace\nand keep it in testdata/failed-seeds.txt", result.Seed)
	}
}
