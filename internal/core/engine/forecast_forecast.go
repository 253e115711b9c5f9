package engine

import (
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// A forecaster learns from the tasks that a cell serves, and judges new ones by that.
type forecaster struct {
	now     present.Cell
	pool    *instances.Pool
	tenants *loadTable

	// These are its part of the saved state, and mean what they do there. It also has some of each instance's Health.
	stranded, expectedReplyBytes, servedBytes *uint64
	foundRoundsPPM                            *int64
	lastChain                                 *uint64
	crossedChains                             *[]uint64

	// These follow from the tasks in flight.
	line   line
	chains chains
}

// newForecaster keeps only its own part of the state.
func newForecaster(s *wire.EngineState, pool *instances.Pool, loads *loadTable) forecaster {
	return forecaster{
		now: present.Of(s), pool: pool, tenants: loads, chains: chains{},
		stranded: &s.Stranded, expectedReplyBytes: &s.ExpectedReplyBytes, servedBytes: &s.ServedBytes,
		foundRoundsPPM: &s.FoundRoundsPpm, lastChain: &s.LastChain, crossedChains: &s.CrossedChains,
	}
}

// isFull reports whether any new task of the tenant is to be refused, whatever its lanes.
func (f *forecaster) isFull(tenant *tenantLoad) bool {
	return !f.tenants.hasShareLeft(tenant, f.placesFor(tenant)) || f.isBacklogged(tenant)
}

// tick brings the counts up to date. It may ask to be told, by countBehindDoubt, of each call that waits behind a doubt.
func (f *forecaster) tick(rota rota, countBehindDoubts func()) {
	if f.forgetCrossings(); !rota.onlyDeadlines {
		f.countStranded(rota, countBehindDoubts)
		f.countExpectedReplies()
	}
}
