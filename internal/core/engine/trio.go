package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A machine that returns must not claim the cell's debt as if that time had just passed. But one
// fast machine among the only three makes a debt too, since two slow ones would look the same, and
// nobody else has counted that. So each trio keeps an account of its own. The right trio's is true.

// trios has every three of the five machines.
var trios = [...][majority]int{
	{0, 1, 2}, {0, 1, 3}, {0, 1, 4}, {0, 2, 3}, {0, 2, 4}, {0, 3, 4}, {1, 2, 3}, {1, 2, 4}, {1, 3, 4}, {2, 3, 4},
}

// askTrios returns the shortest and the longest claim in each trio, by its own account.
// It reports false if a trio has none, which is when fewer than three machines go on from before.
func askTrios(k *wire.Timekeeping, entry *wire.Entry) (leastMS, mostMS [len(trios)]int64, measured bool) {
	for trio, machines := range trios {
		claims := make([]int64, 0, majority)
		for _, i := range machines {
			if claimMS, ok := readClaim(k.Uptimes[i], entry, i); ok {
				claims = append(claims, claimMS-owedMS(k.Uptimes[i], trio))
			}
		}
		if len(claims) == 0 {
			return leastMS, mostMS, false
		}
		leastMS[trio], mostMS[trio] = slices.Min(claims), slices.Max(claims)
	}
	return leastMS, mostMS, true
}

// oweTheSilent notes what a trio's silent machines have counted beyond the cell, if that trio is right.
func oweTheSilent(k *wire.Timekeeping, entry *wire.Entry, trio int, ms int64) {
	for _, i := range trios[trio] {
		if _, _, heard := readUptime(entry, i); !heard && ms > 0 {
			expected := k.Uptimes[i]
			if len(expected.OwedMs) == 0 {
				expected.OwedMs = make([]int64, len(trios))
			}
			expected.OwedMs[trio] += ms
		}
	}
}

// writeOffFalseDebts clears the account of a trio if one of it returns, and has plainly not counted
// that much. That trio is not the right one, and must not hold the time back.
func writeOffFalseDebts(k *wire.Timekeeping, entry *wire.Entry) {
	for i, returning := range k.Uptimes {
		claimMS, ok := readClaim(returning, entry, i)
		// A right machine may have drifted while it was silent, by as much as the slew makes up.
		driftMS := max(0, returning.Ms+claimMS-returning.HeardMs) / 1000
		for trio, ms := range returning.OwedMs {
			if !ok || claimMS-ms >= -toleranceMS-driftMS {
				continue
			}
			for _, expected := range k.Uptimes {
				if len(expected.OwedMs) > 0 {
					expected.OwedMs[trio] = 0
				}
			}
		}
	}
}

func owedMS(expected *wire.ExpectedUptime, trio int) int64 {
	if len(expected.OwedMs) == 0 {
		return 0
	}
	return expected.OwedMs[trio]
}

func mostOwedMS(expected *wire.ExpectedUptime) int64 {
	if len(expected.OwedMs) == 0 {
		return 0
	}
	return slices.Max(expected.OwedMs)
}
