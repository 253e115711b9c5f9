//go:build race

package sim

// The race detector makes a run ten times slower, and a run has but one thread.
const seedsPerCore, seedsPerScenario = 3, 1
