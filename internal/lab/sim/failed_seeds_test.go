package sim

import (
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/fresh"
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
			expectPass(t, playKept(seed, words))
		})
	}
}

// playKept plays a seed as the words on its line say.
func playKept(seed uint64, words []string) Result {
	switch {
	case slices.Contains(words, "crowd"):
		return RunCrowd(pharmacysim.Workload, seed, nil)
	case slices.Contains(words, "versions"):
		return Run(twoVersions, seed, nil)
	case slices.Contains(words, "serial"):
		return Run(auditedTwice(pharmacysim.Workload), seed, nil)
	case slices.Contains(words, "visits"):
		return Run(auditedTwice(pharmacysim.Visits), seed, nil)
	case slices.Contains(words, "numbers"):
		return Run(auditedTwice(pharmacysim.Numbers), seed, nil)
	case slices.Contains(words, "ward"):
		return Run(auditedTwice(pharmacysim.Ward), seed, nil)
	case slices.Contains(words, "prescribing"):
		return Run(auditedTwice(pharmacysim.Prescribing), seed, nil)
	}
	return Run(pharmacysim.Workload, seed, nil)
}

var keepsSeeds = flag.Bool("keep", false, "add each fresh seed that fails to testdata/failed-seeds.txt")

// sweepFresh plays a test's fresh seeds. The kind is the word by which playKept would play one again.
func sweepFresh(t *testing.T, kind string, count int, play func(seed uint64) Result) Counts {
	first, reached, played := fresh.Seed(t), Counts{}, 0
	SweepWith(t.Context(), play, first, count, func(result Result) {
		reached.Add(result.Reached)
		if played++; played%100 == 0 {
			t.Logf("played %d of %d seeds from %d", played, count, first)
		}
		if result.Err != nil && reportFailure(t, result) {
			keep(t, fmt.Sprintf("%d new untraced %s", result.Seed, kind))
		}
	})
	return reached
}

// keep writes at once, since the next edit of a Go file draws other seeds.
func keep(t *testing.T, line string) {
	t.Logf("its line for testdata/failed-seeds.txt is: %s", line)
	if !*keepsSeeds {
		return
	}
	file, err := os.OpenFile("testdata/failed-seeds.txt", os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = fmt.Fprintln(file, line)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		t.Error(err)
	}
}

func expectPass(t *testing.T, result Result) {
	t.Helper()
	if result.Err != nil && reportFailure(t, result) {
		t.Logf("replay it with: unidose-lab sim --seed %d --trace", result.Seed)
	}
}
