package once

import (
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

// MaxAliases bounds [App.Aliases], and those of a [Withdrawal]. Any more are overlooked.
const MaxAliases = engine.MaxAliases

// A Match is the answer of [App.Match].
type Match = engine.Match

// MayMatch says that nothing but the name ties a cancellation to a request, and that nothing contradicts it.
// LikelyMatch says that more does, such as whom it is for, though their senders can't be compared.
// Mismatch is NoMatch for one that seems to be about the request. Unless it means another, it is refused, and is not kept.
const (
	NoMatch     = engine.NoMatch
	Mismatch    = engine.Mismatch
	MayMatch    = engine.MayMatch
	LikelyMatch = engine.LikelyMatch
	SureMatch   = engine.SureMatch
)

// IsOvertaken reports whether the request would fail as [Cancelled] if it were submitted under that id, for a cancellation
// from no later than until. It is for a door whose settings gave the message that id until then.
func (s *Server[R]) IsOvertaken(ctx context.Context, grant Grant, tenant, id string, request R, until time.Time) (bool, error) {
	stored, err := s.rules.store(&request)
	if err != nil {
		return false, err
	}
	return s.host.Service.IsOvertaken(ctx, grant, tenant, id, stored, until)
}

func (p *program[R]) Aliases() []string {
	if p.rules.App.Aliases == nil || p.Plan().Unknown {
		return nil
	}
	defer contain("Aliases", nil)
	return p.rules.App.Aliases(p.lend())
}

func (p *program[R]) Match(name string, particulars []string) Match {
	defer contain("Match", nil)
	switch {
	case p.rules.App.Match != nil && !p.Plan().Unknown:
		return p.rules.App.Match(name, slices.Clone(particulars), p.lend())
	case p.rules.Contradict(p.Particulars(), particulars):
		return NoMatch
	}
	return MayMatch
}

func (p *program[R]) CheckRenamed(name string, other engine.Program, latestMS, skewMS int64) engine.Refusal {
	defer contain("CheckRenamed", nil)
	if p.rules.App.CheckRenamed == nil || p.Plan().Unknown {
		return engine.Accepted
	}
	return refusalOf(p.rules.App.CheckRenamed(name, p.lend(), other.(*program[R]).lend(), admissionOf(latestMS, skewMS)))
}
