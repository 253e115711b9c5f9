package serial

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
)

// Docket is an answer that showed one. The serial run gives the docket those terms at the place that the answer names.
// How changes were merged into them is left to the application's own tests.
type Docket struct {
	Tenant string
	Claim  engine.Claim
	// StartUS is when the client asked, and EndUS when it was answered.
	StartUS, EndUS int64
	*wire.DocketReading
}

// shownOf returns the answers that showed a docket, in the order of their ends.
func (c *checker) shownOf(tenant string, claim engine.Claim) []Docket {
	shown := slices.DeleteFunc(slices.Clone(c.Dockets), func(d Docket) bool { return d.Tenant != tenant || d.Claim != claim })
	slices.SortStableFunc(shown, func(a, b Docket) int { return cmp.Compare(a.EndUS, b.EndUS) })
	return shown
}

// keptUntilUS returns the first moment at which a cell may have forgotten a docket, which is a retention after the time that the rules give.
// Until then it is held to all that it was. Later nobody can know what a task read, since a gap ages it only if it was measured.
func (c *checker) keptUntilUS(tenant string, claim engine.Claim) int64 {
	if claim.State == subjects.Table { // It is the engine's own, and outlasts every run.
		return math.MaxInt64
	}
	last, changedUS := &wire.DocketReading{}, int64(0)
	untilUS := func(byUS int64) int64 {
		fromUS := int64(math.MaxInt64 / 2)
		keep := func(change []byte, atUS int64) {
			if verdict := c.App.Rules.Revise(claim.State, change, last, atUS/1000); verdict.Refusal == "" || change == nil {
				fromUS = min(fromUS, max(atUS, verdict.KeptFromMS*1000))
			}
		}
		if last.Revision != nil {
			keep(nil, changedUS)
		}
		for _, r := range c.Revisions { // Any of them may have come since, unseen.
			if r.Tenant == tenant && r.State == claim.State && r.Key == claim.Key && r.SentUS <= byUS {
				keep(r.Change, max(changedUS, r.SentUS))
				changedUS = cmp.Or(changedUS, r.SentUS)
			}
		}
		return fromUS + (c.Retention - clockSlack - c.Shorter - 2*c.WrongBy).Microseconds()
	}
	for _, d := range c.shownOf(tenant, claim) {
		if us := untilUS(d.EndUS); us <= d.EndUS {
			return us
		}
		if d.Revision.GetNumber() > last.Revision.GetNumber() {
			if last = d.DocketReading; d.Revised {
				changedUS = max(changedUS, d.StartUS)
			}
		}
	}
	return untilUS(math.MaxInt64)
}

// checkDocketsAreKept finds an answer that lacks a revision which an earlier one showed.
func (c *checker) checkDocketsAreKept() {
	for i, first := range c.Dockets {
		if slices.ContainsFunc(c.Dockets[:i], func(d Docket) bool { return d.Tenant == first.Tenant && d.Claim == first.Claim }) {
			continue
		}
		shown, untilUS := c.shownOf(first.Tenant, first.Claim), c.keptUntilUS(first.Tenant, first.Claim)
		for _, d := range shown {
			if d.EndUS < untilUS && slices.ContainsFunc(shown, func(earlier Docket) bool {
				return earlier.EndUS < d.StartUS && earlier.Revision.GetNumber() > d.Revision.GetNumber()
			}) {
				c.report.Violations = append(c.report.Violations, fmt.Sprintf("Docket %s/%s lost a revision within its retention.", d.Tenant, docket.TrailID(d.Claim)))
				break
			}
		}
	}
}

// termsFor returns the terms that a task must have gone by. They are not known if a revision that no client saw may have come before it,
// or if the docket may have been forgotten.
func (c *checker) termsFor(t *task, claim engine.Claim) (terms []byte, known bool) {
	var last, next *wire.Revision
	isLastOfAll := false
	untilUS := c.keptUntilUS(t.name.tenant, claim)
	if t.final.AdmittedAt.UnixMicro() >= untilUS {
		return nil, false
	}
	shown := slices.DeleteFunc(c.shownOf(t.name.tenant, claim), func(d Docket) bool { return d.EndUS >= untilUS })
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
