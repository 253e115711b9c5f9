package load

import (
	"math"
	"math/rand/v2"
	"slices"
)

// zipf draws from 0 to n-1, giving k the weight 1/(k+1)^exponent. It holds the
// running totals of the weights. (rand.Zipf needs an exponent above 1.)
type zipf []float64

func zipfWeight(k int, exponent float64) float64 { return math.Pow(float64(k+1), -exponent) }

func newZipf(n int, exponent float64) zipf {
	ranks := make([]int, n)
	for k := range ranks {
		ranks[k] = k
	}
	return zipfOf(ranks, exponent)
}

// zipfOf draws an index into ranks, with the weight of the rank that is there.
func zipfOf(ranks []int, exponent float64) zipf {
	totals, total := make(zipf, len(ranks)), 0.0
	for i, k := range ranks {
		total += zipfWeight(k, exponent)
		totals[i] = total
	}
	return totals
}

func (z zipf) draw(random *rand.Rand) int {
	k, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return k
}
