package sim

import (
	"testing"

	"larchfield.example/unidose/internal/lab/pharmacysim"
)

func hasSpares(s setup) bool { return s.spareZones != nil }

func TestFreshSeedsWithSpares(t *testing.T) {
	t.Parallel()
	reached := sweepFresh(t, "with spares", *seeds/4, func(seed uint64) Result {
		// Each seed has a stretch of its own to look in.
		for seed *= 1 << 10; !hasSpares(drawSetup(pharmacysim.Workload, seed)); seed++ {
		}
		return Run(pharmacysim.Workload, seed, nil)
	})
	t.Logf("they reached:\n%v", reached)
}
