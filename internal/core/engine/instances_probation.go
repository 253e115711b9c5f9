package engine

import (
	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/engine/present"
)

// Package breaker says what probation is.

// watch looks, at each tick, for the signs that an instance is away.
func (p *pool) watch(in *instance) {
	in.out.Trim()
	in.debts.Trim()
	in.breaker.Tick(p.now.Ticks())
	silent := in.breaker.IsSilent(p.timeAt(in), in.out.SentTicks)
	closed := in.Phase() == outbound.Closed && p.now.Ticks() >= in.breaker.LostTick()+breaker.QuietTicks
	if silent || closed || p.isChallengeOverdue(in) {
		p.putOnProbation(in)
	}
	p.putChallenge(in)
	p.stir(in)
}

func (p *pool) putOnProbation(in *instance) {
	if in.breaker.OnProbation() {
		return
	}
	if in.Open {
		in.breaker.Lose(p.now.Ticks())
	}
	in.breaker.Trip()
	for _, number := range in.waiters.Keys() {
		p.tasks.Wake(number) // Some now need credit, and no longer room.
	}
}

// endProbation is for each reply that shows the instance to be at work.
func (p *pool) endProbation(in *instance) {
	if in.breaker.OnProbation() {
		in.debts.Clear()
		in.heldBack.ReviewAll()
	}
	in.breaker.Recover(p.now.Ticks())
	if in.breaker.EndOffer() {
		p.tasks.ReviewPauses()
	}
	p.stir(in)
}

// isConnected reports whether the instance has an epoch to which calls may be bound.
func (p *pool) isConnected(in *instance) bool {
	return in.Open && !p.isHeld(in.label) && !in.controller().IsChallenged()
}

func (p *pool) takesCalls(in *instance) bool {
	if !p.isConnected(in) {
		return false
	}
	return !in.breaker.OnProbation() || in.Probing == 0 && p.probeIsDue(in)
}

// outOfReach reports whether the instance has no open epoch, has just failed a probe, or has an open debt.
// One that is on probation and has been asked nothing is within reach, since it may well
// be back.
func (p *pool) outOfReach(in *instance) bool {
	justFailed := in.breaker.OnProbation() && in.breaker.IsResting(p.now.Ticks())
	return justFailed || !p.takesCalls(in) || in.isOwed()
}

// offerPlace is for each moment at which the place may have come free.
func (p *pool) offerPlace(in *instance) {
	if in.breaker.OnProbation() && in.Needed+in.Planned > 0 {
		in.breaker.OfferPlace(p.now.Ticks())
	}
}

// toBlame reports whether a task that is late fails because of the system. An epoch that has
// only just closed is no reason, since the cell's own outage closes them all. Nor is a silence
// that is shorter than a call may take: the burst that follows such an outage can cause that.
func (p *pool) toBlame(in *instance) bool {
	suspected := in.Open && in.breaker.IsOnlySuspected(p.timeAt(in))
	return p.outOfReach(in) && (in.breaker.OnProbation() && !suspected || in.Phase() == outbound.Unopened)
}

// probeNeedsMS lapses once no task has met it for a whole deadline, since it may be more than any has left.
func (p *pool) probeNeedsMS(in *instance) int64 {
	unmetMS := int64(p.now.Ticks()-in.breaker.StakeTick()) * present.TickMS
	if unmetMS > p.now.TimeToCallMS() {
		return 0
	}
	return in.breaker.ProbeNeedsMS()
}

// strands reports whether the instance holds up tasks of its tenants, while other tenants have another.
func (p *pool) strands(in *instance) bool {
	return in.Unfinished > 0 && in.system.serving > 1 && p.outOfReach(in)
}
