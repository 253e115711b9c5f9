package engine

import "slices"

// The rounds of tasks without a position are counted in the order in which they came. In one lane that is as good as any
// other. But where a task waits in two lanes for two others, another order of positions can make the chain several times as long.

const crossingFactor = 4

// unplacedRounds is how many rounds a new task may wait for among those that have no position.
func (f *forecaster) unplacedRounds(tenant *tenantLoad, wait outlook) int {
	at := wait.unplaced()
	_, crossed := slices.BinarySearch(*f.crossedChains, at.chain)
	if crossed || wait.crosses {
		return min(crossingFactor*at.depth, tenant.tasks) // Each round takes a task.
	}
	return at.depth
}

// noteCrossing follows the admission of a task with that outlook.
func (f *forecaster) noteCrossing(r *rounds, wait outlook) {
	if i, known := slices.BinarySearch(*f.crossedChains, r.unplaced.chain); !known && wait.crosses {
		*f.crossedChains = slices.Insert(*f.crossedChains, i, r.unplaced.chain)
	}
}

// forgetCrossings is for each tick.
func (f *forecaster) forgetCrossings() {
	*f.crossedChains = slices.DeleteFunc(*f.crossedChains, func(chain uint64) bool { return f.chains[chain] == nil })
}
