package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Any controller calls an attempt void if it has never heard of it. So a void counts only from the attempt's
// recipient, the controller that it went to. A spare or a stale copy may have taken that one's place.
//
// The recipient is known by its address, and by calls that it has answered. Those go with each question as
// its quizzes, and the shim has the author of a void repeat their replies: see shim/quiz.go. Any other
// void leaves the attempt to a person. A reply needs no such proof, since only the recipient can have it.

const (
	// An attempt's quizzes are from before it was sent, from when its reply was first missed, and the latest.
	// A successor may have given the later ones, and a stale copy would know the earlier.
	maxQuizzes = 3
	// After an unproven void, an epoch waits this many times a call's time to ask again. The recipient may be back.
	unprovenVoidCalls = 10
)

// canBeSettled is false if only a person can say what became of the attempt that is out, should its reply be lost.
func (c call) canBeSettled() bool {
	return c.instance().Settle && !c.rare().Recipient.GetUnprovenVoid()
}

// keepForQuiz comes before an attempt is answered by its system's own reply.
func (c call) keepForQuiz() {
	switch in := c.instance(); {
	case in.WentTo(c.Epoch, in.Whereabouts.GetAddress()):
		later := c.laterAnswered()
		c.task.engine.knowBy(in, c.scratchID())
		in.NoteDisplaced(later)
	}
}

// laterAnswered returns a call that a doubt's recipient has answered since it was sent, or "". A stale copy may know the doubt and not that.
func (c call) laterAnswered() string {
	r, w := c.rare().Recipient, c.instance().Whereabouts
	if r == nil || r.UnprovenVoid {
		return ""
	}
	if w.GetAnsweredTick() < c.Binding.Tick {
		return ""
	}
	// Only its quizzes are known to be its recipient's.
	if later := cmp.Or(w.GetDisplaced(), string(w.GetAnswered())); slices.Contains(r.Quizzes, later) {
		return later
	}
	return ""
}

// knowBy takes the id of a call that the instance has just answered.
func (e *Engine) knowBy(in *instance, call []byte) {
	now := e.timeAt(in)
	in.NoteAnswered(call, now.Tick)
	in.KeepAnswered(now.Call)
}

// noteRecipient is for an attempt whose reply is missed, or whose epoch is over.
func (c call) noteRecipient() {
	in, r := c.instance(), c.rare().Recipient
	if r == nil {
		r = &wire.Recipient{MayBeStranger: in.Whereabouts.GetStranger()}
		c.ownRare().Recipient = r
		addQuiz(r, in.AnsweredBefore(c.Epoch, c.Binding.Tick))
		addQuiz(r, in.Whereabouts.GetDisplaced())
	}
	if !r.Interrupted && !r.UnprovenVoid {
		addQuiz(r, in.LastAnswered(c.Epoch))
	}
}

func addQuiz(r *wire.Recipient, call string) {
	if call != "" && !slices.Contains(r.Quizzes, call) {
		r.Quizzes = append(r.Quizzes[:min(len(r.Quizzes), maxQuizzes-1)], call)
	}
}

// noteRecipients is for the end of an epoch. If its system has restarted, later replies may be another controller's.
func (e *Engine) noteRecipients(in *instance, restarted bool) {
	for _, call := range e.callsOut(in) {
		call.noteRecipient()
		if r := call.rare().Recipient; r != nil && restarted {
			r.Interrupted = true
		}
	}
}

// takeNewsOfRecipient is for the end of an epoch. A cell that has been quiet knows little of the controller, and its shim has seen the other cells' calls too.
func (e *Engine) takeNewsOfRecipient(in *instance, news *wire.CloseEpoch) {
	switch {
	case news.Stranger:
		e.suspectStranger(in)
	case news.Answered != "":
		e.noteRecipients(in, false)
		in.NoteAnswered([]byte(news.Answered), e.state.Ticks)
		e.noteRecipients(in, false)
	}
}

// suspectStranger marks the calls that are out in the latest epoch.
func (e *Engine) suspectStranger(in *instance) {
	for _, call := range e.callsOut(in) {
		if call.Epoch == in.Number {
			call.noteRecipient()
			call.ownRare().Recipient.MayBeStranger = true
		}
	}
}

// hasUnknownRecipient reports whether the attempt's controller was interrupted before it had answered anything.
func (c call) hasUnknownRecipient() bool {
	r := c.rare().Recipient
	return r.GetInterrupted() && len(r.Quizzes) == 0
}

// mayRevealRecipient reports whether the attempt is asked about out of its lane's turn, which an unproven void has stopped.
// Its reply would be the quiz that the others lack. If a later call should pass it meanwhile, its task can fail.
func (c call) mayRevealRecipient() bool {
	if !c.hasUnknownRecipient() {
		return false
	}
	return c.rare().Recipient.UnprovenVoid && c.Binding.Alone
}

// revealRecipient comes before an attempt is answered by its system's own reply. The other attempts of its epoch went to the same controller.
func (c call) revealRecipient() {
	e := c.task.engine
	if !c.hasUnknownRecipient() {
		return
	}
	for _, other := range e.callsOut(c.instance()) {
		if other.Epoch == c.Epoch && other.hasUnknownRecipient() {
			other.ownRare().Recipient = &wire.Recipient{Quizzes: []string{c.attemptID()}, Interrupted: true, KnownLate: true}
			other.ownRare().SettleEpoch = 0 // It is asked about again at once.
		}
	}
}

// predatesQuiz reports whether a void answers a question that was put before its recipient was revealed.
func (c call) predatesQuiz(void *wire.Reply) bool {
	return c.rare().Recipient.GetKnownLate() && !void.Quizzed
}

// isFromRecipient reports whether a void may be believed.
func (c call) isFromRecipient(void *wire.Reply) bool {
	switch r := c.rare().Recipient; {
	case r == nil: // It was asked about before library 1.
		return true
	case void.FailedQuiz, !c.instance().WentTo(c.Epoch, void.Address):
		return false
	case r.MayBeStranger && void.Quizzed:
		return false
	case !c.hasUnknownRecipient():
		return true
	}
	// It had answered nothing, so nothing tells its restart from a spare. Then no task is staked on a guess.
	return c.spec.Harmless || c.task.hasActed()
}

// takeUnprovenVoid leaves the attempt to a person, and with it the doubts that can only be settled after it.
func (c call) takeUnprovenVoid(void *wire.Reply) {
	if void.FailedQuiz {
		c.instance().NoteFailed(c.rare().Recipient.Quizzes)
	}
	for _, doubt := range append(c.doubtsAhead(), c) {
		doubt.noteRecipient()
		doubt.ownRare().Recipient.UnprovenVoid = true
	}
	c.task.engine.noteLostCalls(c.instance())
}

// restsAfterUnprovenVoid reports whether to ask about the attempt now would only bring another.
func (c call) restsAfterUnprovenVoid() bool {
	b, now := c.rare(), c.time()
	askedLately := b.SettleEpoch == c.instance().Number && now.Tick < b.SettleTick+unprovenVoidCalls*now.Call
	return b.Recipient.GetUnprovenVoid() && askedLately
}

// mayGetUnprovenVoid is for an attempt that is about to end on somebody's word.
func (c call) mayGetUnprovenVoid() bool {
	if r := c.rare().Recipient; r.GetUnprovenVoid() || r.GetKnownLate() {
		return true
	}
	return len(c.rare().Settlers) > 0 && !c.isFromRecipient(&wire.Reply{Address: c.instance().Whereabouts.GetAddress(), Quizzed: true})
}

// isUnprovenVoid is for an answer that comes after its attempt was settled.
func isUnprovenVoid(late *wire.Reply, settled *wire.Settled) bool {
	return late.FailedQuiz || len(late.Body) == 0 && settled.UnprovenVoid
}

// couldBeVoid is false if the attempt has its system's own reply. A log that calls it void is then another controller's.
func (a attempt) couldBeVoid() bool {
	said := a.settled()
	return said != nil && !said.Logged
}
