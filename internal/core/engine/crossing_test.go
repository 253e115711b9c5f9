package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The orders come in 62 layers, each with one for every bin. The lookups are then answered in any order.
func TestOrdersWhoseLookupsAreAnsweredInAnyOrderDoNotFailThoughAnOutageFollows(t *testing.T) {
	for name, patientsOf := range map[string]func(layer int) int{
		"2 doses each":           func(layer int) int { return layer / 2 },
		"10 doses each":          func(layer int) int { return layer / 10 },
		"20 doses each":          func(layer int) int { return layer / 20 },
		"the same patients":      func(int) int { return 0 },
		"15 doses and then ones": func(layer int) int { return max(layer, 14) },
	} {
		for _, bins := range []int{4, 24, 48} {
			t.Run(fmt.Sprint(name, " at ", bins, " bins"), func(t *testing.T) {
				r, random := inLanes(t, false), rand.New(rand.NewPCG(1, 2))
				for layer := range 62 {
					for bin, patient := range random.Perm(bins) {
						r.offerAt("h", fmt.Sprint("p", patientsOf(layer), "-", patient), fmt.Sprint(bin), "d")
					}
				}
				r.step()
				lookups := r.answers[len(r.answers)-1]
				random.Shuffle(len(lookups), func(i, j int) { lookups[i], lookups[j] = lookups[j], lookups[i] })
				r.stall(149)
				r.wantServed(10 * bins)
			})
		}
	}
}

func TestABurstTooSmallToMakeALongChainIsAdmittedThoughItsLanesCross(t *testing.T) {
	r := inLanes(t, false)
	for n := range 60 {
		r.offerAt("h", fmt.Sprint("p", n%5), fmt.Sprint(n%2), "d")
	}
	r.wantServed(60)
}
