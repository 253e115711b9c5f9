package engine

import "larchfield.example/unidose/internal/core/wire/batch"

// An epoch with settle gets no call until its connection has answered a challenge. Package recipient says why.

// putChallenge follows whatever may call for one, and each tick.
func (p *pool) putChallenge(in *instance) {
	controller := in.controller()
	if _, put := controller.ChallengedAt(); put || !in.isChallenged() {
		return
	}
	if !p.now.IsHalted() && in.VotesKept() < p.maxOut() {
		p.cast(in, batch.Vote{Call: controller.PutChallenge(p.now.Ticks()), Challenge: true})
	}
}

func (in *instance) isChallenged() bool { return in.Open && in.controller().IsChallenged() }

// isChallengeOverdue shows that the instance is away, though it has no call out.
func (p *pool) isChallengeOverdue(in *instance) bool {
	tick, put := in.controller().ChallengedAt()
	return put && in.Open && p.timeAt(in).IsUp(tick)
}

// hasChallengeToWatch reports whether a tick may have to put one, or find it overdue.
func (in *instance) hasChallengeToWatch() bool {
	_, put := in.controller().ChallengedAt()
	return in.isChallenged() && !(put && in.breaker.OnProbation())
}
