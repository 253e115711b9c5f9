package engine

import (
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
	return c.instance().Settle && !c.rare().Recipient.GetUnprovenVoid() && !c.wentToFormerAddress()
}

// keepForQuiz comes before an attempt is answered by its system's own reply.
func (c call) keepForQuiz() {
	switch in := c.instance(); {
	case !c.task.engine.hasLibrary(1):
		c.keepForAddressQuiz()
	case in.WentTo(c.Epoch, in.Whereabouts.GetAddress()):
		in.NoteAnswered(c.scratchID(), c.time().Tick)
		in.KeepAnswered(c.time().Call)
	}
}

// noteRecipient is for an attempt whose reply is missed, or whose epoch is over.
func (c call) noteRecipient() {
	if !c.task.engine.hasLibrary(1) {
		return
	}
	in, r := c.instance(), c.rare().Recipient
	if r == nil {
		r = &wire.Recipient{}
		c.ownRare().Recipient = r
		addQuiz(r, in.AnsweredBefore(c.Epoch, c.Binding.Tick))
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

// isFromRecipient reports whether a void may be believed.
func (c call) isFromRecipient(void *wire.Reply) bool {
	switch r := c.rare().Recipient; {
	case r == nil: // It was asked about before library 1.
		return true
	case void.FailedQuiz, !c.instance().WentTo(c.Epoch, void.Address):
		return false
	case len(r.Quizzes) > 0, !r.Interrupted:
		return true
	}
	// It had answered nothing, so nothing tells its restart from a spare. Then no task is staked on a guess.
	return c.spec.Harmless || c.task.hasActed()
}

// takeUnprovenVoid leaves the attempt to a person, and with it the doubts that can only be settled after it.
func (c call) takeUnprovenVoid() {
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
	if c.rare().Recipient.GetUnprovenVoid() {
		return true
	}
	return len(c.rare().Settlers) > 0 && !c.isFromRecipient(&wire.Reply{Address: c.instance().Whereabouts.GetAddress()})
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
