package celltime

import "slices"

// An agreement is a span that holds the true time while at most two clocks are wrong.
type agreement struct {
	found                bool
	earliestMS, latestMS int64
}

// agree looks for three clocks of one kind that agree.
//
// Of any three clocks one is right, and a reading is never newer than it says. So the third highest
// reading is not ahead of the true time, and the third lowest, with its wait added, is not behind it.
func agree(heard []machine, read func(machine) (ms int64, ok bool)) agreement {
	lows, highs := make([]int64, 0, cellSize), make([]int64, 0, cellSize)
	for _, m := range heard {
		if ms, ok := read(m); ok {
			lows, highs = append(lows, ms), append(highs, ms+m.doubtMS)
		}
	}
	if len(lows) < majority {
		return agreement{}
	}
	slices.Sort(lows)
	slices.Sort(highs)
	earliestMS := lows[len(lows)-majority]
	near := slices.DeleteFunc(lows, func(ms int64) bool { return abs(ms-earliestMS) > toleranceMS })
	if len(near) < majority {
		return agreement{}
	}
	return agreement{true, earliestMS, highs[majority-1]}
}

// median is the higher of the two in the middle, if there are two.
func median(values []int64) int64 {
	slices.Sort(values)
	return values[len(values)/2]
}
