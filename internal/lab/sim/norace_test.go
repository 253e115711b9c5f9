//go:build !race

package sim

const seedsPerCore, seedsPerScenario = 25, 8
