package forecast

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/tenants"
)

// The rounds of tasks without a position are counted in the order in which they came. In one lane that is as good as any
// other. But where a task waits in two lanes for two others, another order of positions can make the chain several times as long.

const crossingFactor = 4

// unplacedRounds is how many rounds a new task may wait for among those that have no position.
func (f *Forecaster) unplacedRounds(tenant *tenants.Load, wait Outlook) int {
	at := wait.unplaced()
	_, crossed := slices.BinarySearch(*f.crossedChains, at.chain)
	if crossed || wait.crosses {
		return min(crossingFactor*at.depth, tenant.Tasks) // Each round takes a task.
	}
	return at.depth
}

// noteCrossing follows the admission of a task with that outlook.
func (f *Forecaster) noteCrossing(r *Rounds, wait Outlook) {
	if i, known := slices.BinarySearch(*f.crossedChains, r.Unplaced.Chain); !known && wait.crosses {
		*f.crossedChains = slices.Insert(*f.crossedChains, i, r.Unplaced.Chain)
	}
}

// forgetCrossings is for each tick.
func (f *Forecaster) forgetCrossings() {
	*f.crossedChains = slices.DeleteFunc(*f.crossedChains, func(chain uint64) bool { return f.chains[chain] == nil })
}
