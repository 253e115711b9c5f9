package breaker

// A probe is the one call that a system on probation has at a time.

// The wait after a deferred call that was lost as a probe starts at a second, and doubles up to about a minute.
const (
	gapTicks        = 10
	maxGapDoublings = 6
)

// StakeTick is when a task last passed its point of no return on probation.
func (b Breaker) StakeTick() uint64 { return b.h.StakeTick }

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
