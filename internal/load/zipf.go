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
	totals, total := make(zipf, n), 0.0
	for k := range totals {
		total += zipfWeight(k, exponent)
		totals[k] = total
	}
	return totals
}

func (z zipf) draw(random *rand.Rand) int {
	k, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return k
}
