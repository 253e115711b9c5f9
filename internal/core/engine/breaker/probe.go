package breaker

import (
	"slices"
	"sort"

	"larchfield.example/unidose/internal/core/wire"
)

// The wait after a deferred call that was lost as a probe starts at a second, and doubles up to about a minute.
const (
	gapTicks        = 10
	maxGapDoublings = 6
)

func (b Breaker) debtsEnd(tenant string) int {
	return sort.Search(len(b.h.Debts), func(i int) bool { return b.h.Debts[i].Tenant > tenant })
}

// DebtsOf returns the tenant's, some of which may be over.
func (b Breaker) DebtsOf(tenant string) []*wire.Debt {
	upTo := b.h.Debts[:b.debtsEnd(tenant)]
	return upTo[sort.Search(len(upTo), func(i int) bool { return upTo[i].Tenant >= tenant }):]
}

// Lend notes a debt.
func (b Breaker) Lend(debt *wire.Debt) {
	b.h.Debts = slices.Insert(b.h.Debts, b.debtsEnd(debt.Tenant), debt)
}

// TurnTick is when the last probe's turn began.
func (b Breaker) TurnTick() uint64 { return b.h.TurnTick }

// ProbeNeedsMS is how much of its deadline a task must have left to be the next probe.
func (b Breaker) ProbeNeedsMS() int64 { return b.h.ProbeNeedsMs }

// DemandOfProbes raises that for the rest of this probation, if there is one.
func (b Breaker) DemandOfProbes(needsMS int64) {
	if b.OnProbation() {
		b.h.ProbeNeedsMs = max(b.h.ProbeNeedsMs, needsMS)
	}
}

// A system whose calls are deferred always has one to be probed with, and each that is lost is one more
// call in doubt. So those are spaced ever more widely.

// SentDeferredProbe notes one. One that skipped its gap does not double the next.
func (b Breaker) SentDeferredProbe(tick uint64) {
	if b.GapIsOver(tick) {
		b.h.Probes++
	}
	b.h.ProbeTick = tick
}

// GapIsOver reports whether it is time for the next.
func (b Breaker) GapIsOver(tick uint64) bool {
	return b.h.Probes == 0 || tick >= b.h.ProbeTick+gapTicks<<min(b.h.Probes-1, maxGapDoublings)
}

// EndGap lets the next go at once, and begins the spacing anew.
func (b Breaker) EndGap() { b.h.Probes = 0 }

// TriedTick is when the system last went out of reach, or was sent such a probe.
func (b Breaker) TriedTick() uint64 { return max(b.h.LostTick, b.h.ProbeTick) }

// RestUntil has a system that is on probation left alone until that tick.
func (b Breaker) RestUntil(tick uint64) {
	if b.OnProbation() {
		b.h.RestUntilTick = tick
	}
}

// IsResting reports whether that tick is still to come.
func (b Breaker) IsResting(tick uint64) bool { return tick < b.h.RestUntilTick }
