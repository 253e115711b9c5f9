package once

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/identity"
)

// MaxParents bounds [App.Parents]. Any more are overlooked.
const MaxParents = engine.MaxParents

// A Match is the answer of [App.Match].
type Match = identity.Match

// MayMatch says that nothing but the id ties a cancellation to a request, and that nothing contradicts it.
// LikelyMatch says that more does, such as whom it is for, though their senders can't be compared.
const (
	NoMatch     = identity.NoMatch
	MayMatch    = identity.MayMatch
	LikelyMatch = identity.LikelyMatch
	SureMatch   = identity.SureMatch
)

func (p *program[R]) Parents() []string {
	if p.rules.App.Parents == nil || p.Plan().Unknown || p.isOrphan {
		return nil
	}
	defer contain("Parents", nil)
	parents := p.rules.App.Parents(p.lend())
	p.isOrphan = len(parents) == 0
	return parents[:min(len(parents), MaxParents)]
}

func (p *program[R]) Match(id string, particulars []string) Match {
	defer contain("Match", nil)
	switch {
	case p.rules.App.Match != nil && !p.Plan().Unknown:
		return p.rules.App.Match(id, slices.Clone(particulars), p.lend())
	case p.rules.Contradict(p.Particulars(), particulars):
		return NoMatch
	}
	return MayMatch
}

// MaxNumbers bounds [App.Numbers]. Any more are overlooked.
const MaxNumbers = identity.MaxNumbers

func (p *program[R]) Numbers() []string {
	if p.rules.App.Numbers == nil || p.Plan().Unknown {
		return nil
	}
	defer contain("Numbers", nil)
	return p.rules.App.Numbers(p.lend())
}

func (r *rules[R]) AreTwins(some, others []string) bool {
	defer contain("Twins", nil)
	return r.App.Twins != nil && r.App.Twins(slices.Clone(some), slices.Clone(others))
}
