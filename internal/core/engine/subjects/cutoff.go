package subjects

import (
	"cmp"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// What a cut-off has stopped stays stopped. A docket's rules may go by the name and the reach of each, so a later
// one does not stand for an earlier, and a standing has them all.

const (
	// maxNarrow has room for a daily cut-off under each of two names, for as long as one lasts. No other can stand
	// for a narrow one without stopping what that spares, so a change that would make more is refused.
	maxNarrow = 2048
	// maxWide bounds the rest. The oldest of so many stands for any before it, by having the widest reach.
	maxWide = 256
)

// AllCutOffs returns those that a standing goes by, the latest last.
func AllCutOffs(standing *wire.Subject) []*wire.CutOff {
	if standing.GetLatest() == nil {
		return nil
	}
	return append(slices.Clone(standing.Earlier), standing.Latest)
}

// share gives a subject those cut-offs, in whatever order and however often they are listed.
func share(subject *wire.Subject, all []*wire.CutOff) {
	if len(all) == 0 {
		return
	}
	type kind struct {
		name  string
		reach wire.CutOff_Reach
	}
	var earlier []*wire.CutOff
	all = slices.SortedStableFunc(slices.Values(all), func(a, b *wire.CutOff) int { return compareCutOffs(b, a) })
	latest, seen := all[0], map[kind]bool{{all[0].Name, all[0].Reach}: true}
	wide := 0
	for _, cut := range all[1:] {
		if seen[kind{cut.Name, cut.Reach}] || latest.AtNs-cut.AtNs > int64(CutOffLasts) {
			continue
		}
		seen[kind{cut.Name, cut.Reach}] = true
		if !isNarrow(cut) {
			wide++
		}
		if isNarrow(cut) || wide < maxWide {
			earlier = append(earlier, &wire.CutOff{Name: cut.Name, AtNs: cut.AtNs, Reach: cut.Reach})
		} else if wide == maxWide {
			earlier = append(earlier, &wire.CutOff{AtNs: cut.AtNs, Reach: wire.CutOff_FINAL})
		}
	}
	slices.Reverse(earlier)
	subject.Latest, subject.Earlier = latest, earlier
}

func isNarrow(cut *wire.CutOff) bool { return cut.Reach == wire.CutOff_NARROW }

// refuseTooMany returns "" unless a subject has too many narrow cut-offs.
func refuseTooMany(subject *wire.Subject) string {
	if narrow := slices.DeleteFunc(AllCutOffs(subject), func(cut *wire.CutOff) bool { return !isNarrow(cut) }); len(narrow) > maxNarrow {
		return fmt.Sprintf("that would make over %d such endings in two years, and nothing was stopped", maxNarrow)
	}
	return ""
}

// breadth puts the reaches in order.
var breadth = map[wire.CutOff_Reach]int{wire.CutOff_NARROW: -1, wire.CutOff_FINAL: 1}

func compareCutOffs(a, b *wire.CutOff) int {
	return cmp.Or(cmp.Compare(a.AtNs, b.AtNs), cmp.Compare(a.Name, b.Name), cmp.Compare(breadth[a.Reach], breadth[b.Reach]))
}

// summed returns what a client is shown of two cut-offs that have one name: the later, with the wider reach.
func summed(held, cut *wire.CutOff) *wire.CutOff {
	last, reach := held, held.Reach
	if cut.AtNs > held.AtNs {
		last = cut
	}
	if breadth[cut.Reach] > breadth[reach] {
		reach = cut.Reach
	}
	return &wire.CutOff{Name: last.Name, AtNs: last.AtNs, By: last.By, Why: last.Why, Reach: reach}
}

// A Sparer is an application's rules.
type Sparer interface {
	// Spares reports whether a narrow cut-off of that name passes over the tasks that claim a docket in that table.
	Spares(state string, of *wire.DocketReading, cutOff string) bool
}

// bearingOn is Standing with only the cut-offs that can bear on a task with that plan, since its record keeps them.
// One that its dockets spare now can't bear on it later: new terms that a cut-off stops cancel the task.
func (s *Store) bearingOn(rules Sparer, tenant string, plan *planning.Plan) *wire.Subject {
	standing := s.Standing(tenant, plan.Subject)
	if len(standing.GetEarlier()) == 0 {
		return standing
	}
	if claimed := s.docketsOf(tenant, plan); len(claimed) == 0 {
		standing.Earlier = nil
	} else {
		standing.Earlier = slices.DeleteFunc(standing.Earlier, func(cut *wire.CutOff) bool { return isSpared(rules, claimed, cut) })
	}
	return standing
}

// CutOffOf returns the cancellation of a task with that plan, or nil.
func (s *Store) CutOffOf(rules Sparer, tenant string, standing *wire.Subject, plan *planning.Plan) *wire.Signature {
	latest := standing.GetLatest()
	if latest == nil || plan.Undated || plan.DatedNS >= latest.AtNs {
		return nil
	}
	claimed := s.docketsOf(tenant, plan)
	for _, cut := range AllCutOffs(standing) {
		if plan.DatedNS < cut.AtNs && !isSpared(rules, claimed, cut) {
			return &wire.Signature{By: latest.By, Why: latest.Why, AtMs: s.now.MS()}
		}
	}
	return nil
}

type claimedDocket struct {
	table   string
	reading *wire.DocketReading
}

func (s *Store) docketsOf(tenant string, plan *planning.Plan) (claimed []claimedDocket) {
	for _, claim := range plan.Claims {
		if docket.IsTable(claim.State) {
			reading, _ := s.dockets.Read(tenant, ondisk.AppendStateKey(nil, tenant, claim, s.homes.Tenancy(tenant).GetSecondSet()))
			claimed = append(claimed, claimedDocket{claim.State, reading})
		}
	}
	return claimed
}

func isSpared(rules Sparer, claimed []claimedDocket, cut *wire.CutOff) bool {
	return isNarrow(cut) && slices.ContainsFunc(claimed, func(d claimedDocket) bool { return rules.Spares(d.table, d.reading, cut.Name) })
}
