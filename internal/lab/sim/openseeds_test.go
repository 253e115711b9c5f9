package sim

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"
)

//go:embed testdata/open-seeds.txt
var openSeeds string

// reportFailure fails the test, unless that very failure of that seed is listed as an open bug's.
func reportFailure(t *testing.T, result Result) (isNew bool) {
	t.Helper()
	failure := fmt.Sprintf("seed %d failed %v", result.Seed, result.Err)
	if strings.Contains(openSeeds, " "+failure+"\n") {
		t.Log("expected failure:", failure)
		return false
	}
	t.Error(failure)
	return true
}
