package latency

import (
	"slices"
	"time"
)

const (
	// A window is divided into groups of consecutive samples.
	groups, groupSize = 8, 8
	// recurring is how many groups must show a delay for it to count. One stall spoils two at most,
	// unless it is longer than a group.
	recurring = 3
)

// A Range sums up a delay that varies.
type Range struct {
	// Best is what it takes when nothing is in the way. It shows distance, however busy the machines are.
	Best time.Duration
	// Worst is the longest that keeps recurring. It shows stalls and lost packets too.
	Worst time.Duration
}

// Plus is for one delay that follows another.
func (r Range) Plus(other Range) Range { return Range{r.Best + other.Best, r.Worst + other.Worst} }

// Minus is how much longer r is, and never negative.
func (r Range) Minus(other Range) Range {
	return Range{max(0, r.Best-other.Best), max(0, r.Worst-other.Worst)}
}

// Max is for two delays that run side by side, and must both end.
func (r Range) Max(other Range) Range {
	return Range{max(r.Best, other.Best), max(r.Worst, other.Worst)}
}

// Min is the lesser at each end.
func (r Range) Min(other Range) Range {
	return Range{min(r.Best, other.Best), min(r.Worst, other.Worst)}
}

// A Window has the latest samples of a delay. The zero value has none.
type Window struct {
	// samples has the newest first.
	samples [groups * groupSize]time.Duration
	summary Range
	least   time.Duration
	begun   bool
}

// Add takes a sample. The first stands in for those that were never taken.
func (w *Window) Add(sample time.Duration) {
	if !w.begun {
		for i := range w.samples {
			w.samples[i] = sample
		}
	}
	copy(w.samples[1:], w.samples[:])
	w.samples[0], w.begun = sample, true

	var least, most [groups]time.Duration
	for i := range groups {
		group := w.samples[i*groupSize:][:groupSize]
		least[i], most[i] = slices.Min(group), slices.Max(group)
	}
	slices.Sort(least[:])
	slices.Sort(most[:])
	w.summary, w.least = Range{least[groups/2], most[groups-recurring]}, least[0]
}

// Least is the shortest sample.
func (w *Window) Least() time.Duration { return w.least }

// Range sums up the samples.
func (w *Window) Range() Range { return w.summary }
