package instances

import (
	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/engine/present"
)

// Package breaker says what probation is.

// Watch looks, at each tick, for the signs that an instance is away.
func (p *Pool) Watch(in *Instance) {
	in.Out.Trim()
	in.Debts.Trim()
	in.Breaker.Tick(p.now.Ticks())
	silent := in.Breaker.IsSilent(p.TimeAt(in), in.Out.SentTicks)
	closed := in.Phase() == outbound.Closed && p.now.Ticks() >= in.Breaker.LostTick()+breaker.QuietTicks
	if silent || closed || p.isChallengeOverdue(in) {
		p.PutOnProbation(in)
	}
	p.PutChallenge(in)
	p.Stir(in)
}

// PutOnProbation is for an instance that is found to be away.
func (p *Pool) PutOnProbation(in *Instance) {
	if in.Breaker.OnProbation() {
		return
	}
	if in.Open {
		in.Breaker.Lose(p.now.Ticks())
	}
	in.Breaker.Trip()
	for _, number := range in.waiters.Keys() {
		p.tasks.Wake(number) // Some now need credit, and no longer room.
	}
}

// EndProbation is for each reply that shows the instance to be at work.
func (p *Pool) EndProbation(in *Instance) {
	if in.Breaker.OnProbation() {
		in.Debts.Clear()
		in.heldBack.ReviewAll()
	}
	if in.Breaker.Recover(p.now.Ticks()) {
		p.tasks.ReviewPauses()
	}
	p.Stir(in)
}

// isConnected reports whether the instance has an epoch to which calls may be bound.
func (p *Pool) isConnected(in *Instance) bool {
	return in.Open && !p.IsHeld(in.Label) && !in.Controller().IsChallenged()
}

func (p *Pool) takesCalls(in *Instance) bool {
	if !p.isConnected(in) {
		return false
	}
	return !in.Breaker.OnProbation() || in.Probing == 0 && p.probeIsDue(in)
}

// OutOfReach reports whether the instance has no open epoch, has just failed a probe, or has an open debt.
// One that is on probation and has been asked nothing is within reach, since it may well
// be back.
func (p *Pool) OutOfReach(in *Instance) bool {
	justFailed := in.Breaker.OnProbation() && in.Breaker.IsResting(p.now.Ticks())
	return justFailed || !p.takesCalls(in) || in.isOwed()
}

// OfferPlace is for each moment at which the place may have come free.
func (p *Pool) OfferPlace(in *Instance) {
	if in.Breaker.OnProbation() && in.Needed+in.Planned > 0 {
		in.Breaker.OfferPlace(p.now.Ticks())
	}
}

// ToBlame reports whether a task that is late fails because of the system. An epoch that has
// only just closed is no reason, since the cell's own outage closes them all. Nor is a silence
// that is shorter than a call may take: the burst that follows such an outage can cause that.
func (p *Pool) ToBlame(in *Instance) bool {
	suspected := in.Open && in.Breaker.IsOnlySuspected(p.TimeAt(in))
	return p.OutOfReach(in) && (in.Breaker.OnProbation() && !suspected || in.Phase() == outbound.Unopened)
}

// ProbeNeedsMS lapses once no task has met it for a whole deadline, since it may be more than any has left.
func (p *Pool) ProbeNeedsMS(in *Instance) int64 {
	unmetMS := int64(p.now.Ticks()-in.Breaker.StakeTick()) * present.TickMS
	if unmetMS > p.now.TimeToCallMS() {
		return 0
	}
	return in.Breaker.ProbeNeedsMS()
}

// Strands reports whether the instance holds up tasks of its tenants, while other tenants have another.
func (p *Pool) Strands(in *Instance) bool {
	return in.Unfinished > 0 && in.Of.Serving > 1 && p.OutOfReach(in)
}
