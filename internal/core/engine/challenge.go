package engine

import (
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A new connection may lead to another controller. So it gets no call until it has been asked about the last one
// that was answered. If it can't repeat that reply, the calls that were answered before say nothing of it.

// challenge is for an epoch that has just opened, or that has just come by its first answered call at second hand.
func (e *Engine) challenge(in *instance) {
	if w := in.Whereabouts; in.Open && in.Settle && e.hasLibrary(2) {
		if w.Challenge, w.ChallengeTick = string(w.Answered), 0; in.Abilities.GetStore() {
			w.Challenge = wire.StoreQuiz
		}
		e.putChallenge(in)
	}
}

// putChallenge is also for each tick.
func (e *Engine) putChallenge(in *instance) {
	w := in.Whereabouts
	if w.GetChallenge() == "" || !in.Open || e.Halt() != "" || in.VotesKept() >= e.maxOut() {
		return
	}
	if w.ChallengeTick == 0 || e.timeAt(in).IsUp(w.ChallengeTick) {
		w.ChallengeTick = max(e.state.Ticks, 1)
		e.cast(in, batch.Vote{Quizzes: w.Challenge}.Named([]byte(w.Challenge)))
	}
}

func (e *Engine) gradeChallenge(in *instance, news *wire.Forwarded) {
	w := in.Whereabouts
	if w.GetChallenge() == "" || w.Challenge != news.Repeated && w.Challenge != news.NotRepeated {
		return
	}
	if w.Store = news.Store; news.NotRepeated != "" {
		in.Forget(w.Challenge)
	}
	w.Challenge = ""
	e.offerPlace(in)
	e.stir(in)
}
