// Copy to: internal/core/engine

package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The orders come in 62 layers, each with one for every bin and every patient. The lookups are then answered in any order.
func TestOrdersWhoseLookupsAreAnsweredInAnyOrderDoNotFailThoughAnOutageFollows(t *testing.T) {
	const bins = 24
	r, random := inLanes(t, false), rand.New(rand.NewPCG(1, 2))
	for layer := range 62 {
		for bin, patient := range random.Perm(bins) {
			r.offerAt("h", fmt.Sprint("p", layer/20, "-", patient), fmt.Sprint(bin), "d")
		}
	}
	r.step()
	lookups := r.answers[len(r.answers)-1]
	random.Shuffle(len(lookups), func(i, j int) { lookups[i], lookups[j] = lookups[j], lookups[i] })
	r.stall(149)
	r.wantServed(64)
}
