package serial

import (
	"cmp"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/wire"
)

// Docket is an answer that showed one. The serial run gives the docket those terms at the place that the answer names.
// How changes were merged into them is left to the application's own tests.
type Docket struct {
	Tenant string
	Claim  engine.Claim
	// StartUS is when the client asked.
	StartUS int64
	*wire.DocketReading
}

// termsFor returns the terms that a task must have gone by. They are not known if a revision that no client saw may have come before it.
func (c *checker) termsFor(t *task, claim engine.Claim) (terms []byte, known bool) {
	var last, next *wire.Revision
	isLastOfAll := false
	shown := slices.DeleteFunc(slices.Clone(c.Dockets), func(d Docket) bool { return d.Tenant != t.name.tenant || d.Claim != claim })
	slices.SortStableFunc(shown, func(a, b Docket) int { return cmp.Compare(a.Revision.GetNumber(), b.Revision.GetNumber()) })
	for _, d := range shown {
		r := d.Revision
		if cmp.Or(cmp.Compare(r.GetMoves(), t.final.Moves), cmp.Compare(r.GetPosition(), t.final.Position)) >= 0 {
			next = r
			break
		}
		isLastOfAll = isLastOfAll || d.StartUS > t.acknowledgedUS
		last, terms = r, d.Terms
	}
	return terms, isLastOfAll || next != nil && next.Number == last.GetNumber()+1
}

// setTerms reports false if nobody can know what the task read.
func (s *serialRun) setTerms(t *task, plan *engine.Plan) (certain bool, err error) {
	for _, claim := range plan.Claims {
		if !docket.IsTable(claim.State) || !slices.Contains(s.App.Dockets, claim.State[len(docket.Mark):]) { // No client revises any other.
			continue
		}
		terms, known := s.termsFor(t, claim)
		if !known {
			return false, nil
		}
		if err := s.machine.revise(t.name.tenant, claim, terms, t.final.AdmittedAt); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (l *lone) revise(tenant string, claim engine.Claim, terms []byte, at time.Time) error {
	e, err := l.start(admitted{Rules: l.app.Rules}, at)
	if err != nil {
		return err
	}
	e.Apply(&wire.Command{Kind: &wire.Command_Revise{Revise: &wire.Revise{Tenant: tenant, State: claim.State, Key: claim.Key, Change: terms}}})
	return l.finish(e)
}

// Revise implements engine.Rules. The change is the terms themselves.
func (admitted) Revise(_ string, terms []byte, _ *wire.DocketReading, nowMS int64) docket.Verdict {
	return docket.Verdict{Terms: terms, KeptFromMS: nowMS}
}

// tallyIn leaves out the rest of a stored docket, which says when and where it was revised.
func tallyIn(stored []byte) []byte {
	var d wire.Docket
	if d.UnmarshalVT(stored) != nil {
		return stored
	}
	return d.Tally
}
