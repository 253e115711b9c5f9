package forecast

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/fair"
)

// A Recount is what the rounds of the tasks in flight add up to.
type Recount struct {
	openers []uint64
	opened  fair.Share
	chains  chains
}

// Add takes in one task.
func (c *Recount) Add(tenant string, number uint64, opensRound bool, r *Rounds) {
	if opensRound {
		c.openers = append(c.openers, number)
		c.opened.Take(tenant)
	}
	if c.chains == nil {
		c.chains = chains{}
	}
	c.chains.count(r, +1)
}

// Verify asserts that the forecaster agrees with a recount.
func (f *Forecaster) Verify(c *Recount, assert func(holds bool, claim string)) {
	for _, number := range c.openers {
		assert(f.line.openers.Contains(number), "a task that opens a round is among the openers")
	}
	assert(c.opened.Equal(&f.line.Share), "each tenant's rounds equal a recount")
	assert(len(c.chains) == len(f.chains), "chains hold only tasks in flight")
	for _, chain := range slices.Sorted(maps.Keys(c.chains)) {
		assert(slices.Equal(c.chains[chain], f.chains[chain]), "a chain's rounds equal a recount")
	}
}
