package breaker

// A probe keeps its turn until the system answers it. But it may never get that answer from a system
// that is well, and every tenant would then wait for a person. So on evidence of that it passes
// its turn on. If the system is really away, each such turn is one more task that can only wait,
// so each lasts twice as long as the one before.

const (
	// The first turn lasts for at least turnCalls times a call's time. By default the longest is
	// a little over three minutes.
	turnCalls        = 2
	maxTurnDoublings = 5
	// The wait after a deferred call that was lost as a probe starts at a second, and doubles up to about a minute.
	gapTicks        = 10
	maxGapDoublings = 6
)

// Probe returns the number of the task that has the turn, or zero.
func (b Breaker) Probe() uint64 { return b.h.Probe }

// StartProbe gives the task the turn, unless it has it. The system must be on probation.
// A probe that had yielded is under way again, so it no longer does.
func (b Breaker) StartProbe(task, tick uint64) {
	if b.h.Probe != task {
		b.h.Probe, b.h.TurnTick, b.h.ProbeLost = task, tick, false
	}
	b.h.ProbeYields, b.h.ProbeYieldsTo = false, ""
}

// EndProbe takes the turn from the task, if it has it.
func (b Breaker) EndProbe(task uint64) {
	if b.h.Probe == task {
		b.h.Probe = 0
	}
}

// LoseProbe notes that the probe's call will never be answered.
func (b Breaker) LoseProbe() { b.h.ProbeLost = true }

// ProbeIsLost reports whether that has been noted.
func (b Breaker) ProbeIsLost() bool { return b.h.ProbeLost }

// Yield lets another task take the turn from this one. It reports whether that is news.
func (b Breaker) Yield(task uint64) (news bool) {
	if news = b.h.Probe == task && !b.h.ProbeYields; news {
		b.h.ProbeYields = true
	}
	return news
}

// YieldTo lets a task of that tenant alone take the turn from the probe. It reports whether that is news.
func (b Breaker) YieldTo(tenant string) (news bool) {
	news, b.h.ProbeYieldsTo = b.h.ProbeYieldsTo != tenant, tenant
	return news
}

// ProbeYieldsTo reports whether there is a probe, and a task of that tenant may take its turn.
func (b Breaker) ProbeYieldsTo(tenant string) bool {
	return b.State() == Probing && (b.h.ProbeYields || b.h.ProbeYieldsTo == tenant)
}

// PassTurn is for each tick at which the probe is stuck. It ends the turn once that has lasted
// long enough, or with slowly twice as long.
func (b Breaker) PassTurn(now Time, slowly bool) {
	turn := turnCalls * now.Call << min(b.h.TurnsGivenUp, maxTurnDoublings)
	if slowly {
		turn *= 2
	}
	if now.Tick >= b.h.TurnTick+turn {
		b.h.Probe = 0
		b.h.TurnsGivenUp++
	}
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
