// Package forecast says whether a cell can serve a new task in time, and has the memory for it. It counts places,
// backlogs and rounds of waiting, and learns how long systems take. It decides only what is admitted.
package forecast

import (
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/tenants"
	"larchfield.example/unidose/internal/core/wire"
)

// A Forecaster learns from the tasks that a cell serves, and judges new ones by that.
type Forecaster struct {
	now     present.Cell
	pool    *instances.Pool
	tenants *tenants.Table

	// These are its part of the saved state, and mean what they do there. It also has some of each instance's Health.
	stranded, expectedReplyBytes, servedBytes *uint64
	foundRoundsPPM                            *int64
	lastChain                                 *uint64
	crossedChains                             *[]uint64

	// These follow from the tasks in flight.
	line   line
	chains chains
}

// New keeps only its own part of the state.
func New(s *wire.EngineState, pool *instances.Pool, loads *tenants.Table) Forecaster {
	return Forecaster{
		now: present.Of(s), pool: pool, tenants: loads, chains: chains{},
		stranded: &s.Stranded, expectedReplyBytes: &s.ExpectedReplyBytes, servedBytes: &s.ServedBytes,
		foundRoundsPPM: &s.FoundRoundsPpm, lastChain: &s.LastChain, crossedChains: &s.CrossedChains,
	}
}

// IsFull reports whether any new task of the tenant is to be refused, whatever its lanes.
func (f *Forecaster) IsFull(tenant *tenants.Load) bool {
	return !f.tenants.HasShareLeft(tenant, f.placesFor(tenant)) || f.isBacklogged(tenant)
}

// Tick brings the counts up to date. It may ask to be told, by countBehindDoubt, of each call that waits behind a doubt.
func (f *Forecaster) Tick(rota Rota, countBehindDoubts func()) {
	if f.forgetCrossings(); !rota.OnlyDeadlines {
		f.countStranded(rota, countBehindDoubts)
		f.countExpectedReplies()
	}
}
