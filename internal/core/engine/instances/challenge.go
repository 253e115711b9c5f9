package instances

import "larchfield.example/unidose/internal/core/wire/batch"

// An epoch with settle gets no call until its connection has answered a challenge. Package recipient says why.

// PutChallenge follows whatever may call for one, and each tick.
func (p *Pool) PutChallenge(in *Instance) {
	controller := in.Controller()
	if _, put := controller.ChallengedAt(); put || !in.isChallenged() {
		return
	}
	if !p.now.IsHalted() && in.VotesKept() < p.MaxOut() {
		p.Cast(in, batch.Vote{Call: controller.PutChallenge(p.now.Ticks()), Challenge: true})
	}
}

func (in *Instance) isChallenged() bool { return in.Open && in.Controller().IsChallenged() }

// isChallengeOverdue shows that the instance is away, though it has no call out.
func (p *Pool) isChallengeOverdue(in *Instance) bool {
	tick, put := in.Controller().ChallengedAt()
	return put && in.Open && p.TimeAt(in).IsUp(tick)
}

// hasChallengeToWatch reports whether a tick may have to put one, or find it overdue.
func (in *Instance) hasChallengeToWatch() bool {
	_, put := in.Controller().ChallengedAt()
	return in.isChallenged() && !(put && in.Breaker.OnProbation())
}
