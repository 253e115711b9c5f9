package engine

import "slices"

// The rounds of tasks without a position are counted in the order in which they came. In one lane that is as good as any
// other. But where a task waits in two lanes for two others, another order of positions can make the chain several times as long.

const crossingFactor = 4

// unplacedRounds is how many rounds a new task may wait for among those that have no position.
func (e *Engine) unplacedRounds(tenant *tenantLoad, wait outlook) int {
	at := wait.unplaced()
	_, crossed := slices.BinarySearch(e.state.CrossedChains, at.chain)
	if crossed || wait.crosses {
		return min(crossingFactor*at.depth, tenant.tasks) // Each round takes a task.
	}
	return at.depth
}

// noteCrossing follows the admission of a task with that outlook.
func (t liveTask) noteCrossing(wait outlook) {
	state := t.engine.state
	if i, known := slices.BinarySearch(state.CrossedChains, t.unplacedRound.chain); !known && wait.crosses {
		state.CrossedChains = slices.Insert(state.CrossedChains, i, t.unplacedRound.chain)
	}
}

// forgetCrossings is for each tick.
func (e *Engine) forgetCrossings() {
	e.state.CrossedChains = slices.DeleteFunc(e.state.CrossedChains, func(chain uint64) bool { return e.chains[chain] == nil })
}
