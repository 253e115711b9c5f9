package engine

import (
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// An epoch with settle gets no call until its connection has answered a challenge. Package recipient says why.

// putChallenge follows whatever may call for one, and each tick.
func (e *Engine) putChallenge(in *instance) {
	controller := in.controller()
	if _, put := controller.ChallengedAt(); put || !in.isChallenged() {
		return
	}
	if e.Halt() == "" && in.VotesKept() < e.maxOut() {
		e.cast(in, batch.Vote{Call: controller.PutChallenge(e.state.Ticks), Challenge: true})
	}
}

func (in *instance) isChallenged() bool { return in.Open && in.controller().IsChallenged() }

// isChallengeOverdue shows that the instance is away, though it has no call out.
func (e *Engine) isChallengeOverdue(in *instance) bool {
	tick, put := in.controller().ChallengedAt()
	return put && in.Open && e.timeAt(in).IsUp(tick)
}

// hasChallengeToWatch reports whether a tick may have to put one, or find it overdue.
func (in *instance) hasChallengeToWatch() bool {
	_, put := in.controller().ChallengedAt()
	return in.isChallenged() && !(put && in.breaker.OnProbation())
}

func (e *Engine) gradeChallenge(in *instance, answer *wire.ChallengeAnswer) {
	controller := in.controller()
	if !controller.Awaits(answer) {
		return
	}
	if controller.IsAnother(answer) {
		e.interruptEarlierAttempts(in)
	}
	controller.Grade(answer)
	e.putChallenge(in)
	e.offerPlace(in)
	e.stir(in)
}
