package engine

import (
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/recipient"
	"larchfield.example/unidose/internal/core/wire"
)

// This file tells package recipient what an instance's calls show, and acts on its verdict on each void.

// After an unproven void, an epoch waits this many times a call's time to ask again. The recipient may be back.
const unprovenVoidCalls = 10

// sent is for a call that has an attempt out.
func (c call) sent() recipient.Attempt {
	return recipient.Attempt{Recipient: c.rare().Recipient, IsLatest: c.Epoch == c.instance().Number, SentTick: c.Binding.Tick}
}

// canBeSettled is false if only a person can say what became of the attempt that is out, should its reply be lost.
func (c call) canBeSettled() bool {
	return c.instance().Settle && !c.rare().Recipient.GetUnprovenVoid()
}

// keepForQuiz comes before an attempt is answered by its system's own reply.
func (c call) keepForQuiz() {
	e, in := c.task.engine, c.instance()
	switch now := e.pool.TimeAt(in); {
	case c.Epoch != in.Number:
		in.Controller().NoteHearsay(c.sent(), c.attemptID())
		if in.Open && in.Settle {
			in.Controller().ChallengeHearsay()
			e.pool.PutChallenge(in)
		}
	case c.rare().Recipient != nil:
		in.Controller().NoteDoubtAnswered(c.sent(), c.scratchID(), now.Tick, now.Call)
	default:
		in.Controller().NoteAnswered(c.scratchID(), now.Tick, now.Call)
	}
}

// noteRecipient is for an attempt whose reply is missed, or whose epoch is over.
func (c call) noteRecipient() {
	c.sent().CheckHearsay(c.sharesEpochWith)
	c.ownRare().Recipient = c.instance().Controller().Describe(c.sent())
}

// sharesEpochWith reports whether that attempt went in the epoch of this one. A record keeps only the epoch of a call's last.
func (c call) sharesEpochWith(id string) bool {
	e := c.task.engine
	other, made := e.findAttempt(id)
	if origin, _ := callid.Origin(id); !made || origin != e.cell {
		return false
	}
	its := other.Call()
	isAtInstance := callid.System(other.Name) == c.instance().System && its.Instance == c.instance().Instance
	return isAtInstance && other.Number == its.Voids+1 && its.Epoch == c.Epoch
}

// noteRecipients is for the end of an epoch. If its system has restarted, later replies may be another controller's.
func (e *Engine) noteRecipients(in *instances.Instance, restarted bool) {
	for _, call := range e.callsOut(in) {
		if call.noteRecipient(); restarted {
			call.ownRare().Recipient.Interrupted = true
		}
	}
}

// interruptEarlierAttempts keeps a successor's replies out of their quizzes, since their recipient may yet return.
func (e *Engine) interruptEarlierAttempts(in *instances.Instance) {
	for _, call := range e.callsOut(in) {
		if r := call.rare().Recipient; r != nil && call.Epoch != in.Number {
			r.Interrupted = true
		}
	}
}

// takeNewsOfRecipient is for the open epoch. A cell that has been quiet knows little of the controller, and its shim sees the other cells' calls too.
func (e *Engine) takeNewsOfRecipient(in *instances.Instance, news *wire.Forwarded) {
	if news.Answered != "" {
		in.Controller().KnowOnlyBy(news.Answered)
	}
	if now := e.pool.TimeAt(in); news.JustAnswered != "" {
		in.Controller().NoteAnswered([]byte(news.JustAnswered), now.Tick, now.Call)
	}
	e.gradeChallenge(in, news.Challenge)
}

// takeLastNewsOfRecipient is for the end of the latest epoch.
func (e *Engine) takeLastNewsOfRecipient(in *instances.Instance, news *wire.CloseEpoch) {
	if now := e.pool.TimeAt(in); news.Answered != "" {
		e.noteRecipients(in, false)
		in.Controller().NoteAnswered([]byte(news.Answered), now.Tick, now.Call)
	}
	if news.Answered != "" || news.Restarted {
		e.noteRecipients(in, news.Restarted)
	}
}

// mayRevealRecipient reports whether the attempt is asked about out of its lane's turn, which an unproven void has stopped.
// Its reply would be the quiz that the others lack. If a later call should pass it meanwhile, its task can fail.
func (c call) mayRevealRecipient() bool {
	return c.sent().LacksProof() && c.rare().Recipient.UnprovenVoid && c.Binding.Alone
}

// revealRecipient comes before an attempt is answered by its system's own reply.
func (c call) revealRecipient() {
	if c.rare().Recipient == nil || !c.sent().LacksProof() {
		return
	}
	for _, other := range c.task.engine.callsOut(c.instance()) {
		if other.Epoch == c.Epoch && other.sent().LacksProof() {
			other.sent().Reveal(c.attemptID())
			other.ownRare().SettleEpoch = 0 // It is asked about again at once.
		}
	}
}

func (c call) takeVoid(void *wire.Reply) {
	switch e, verdict := c.task.engine, c.sent().Judge(void); {
	case verdict == recipient.Premature:
	case verdict == recipient.Unproven:
		c.renewName(void)
		c.takeUnprovenVoid()
	case c.Binding.Performed:
		// The system contradicts itself, and a second attempt could perform the call twice.
		c.takeBadReply(&wire.BadReply{})
	default:
		e.hearVoid(c)
		c.ownRare().SettledVoids++
		e.settle(c, nil, false)
		c.passTurn()
	}
}

// renewName keeps later calls from being quizzed for a database that has gone.
func (c call) renewName(void *wire.Reply) {
	if e, in := c.task.engine, c.instance(); in.Open && in.Controller().DoubtsName(c.sent(), void) {
		e.noteRecipients(in, true)
		in.Controller().AskNameAgain()
		e.pool.PutChallenge(in)
	}
}

// takeUnprovenVoid leaves the attempt to a person, and with it the doubts that can only be settled after it.
func (c call) takeUnprovenVoid() {
	for _, doubt := range append(c.doubtsAhead(), c) {
		doubt.noteRecipient()
		doubt.ownRare().Recipient.UnprovenVoid = true
	}
}

// restsAfterUnprovenVoid reports whether to ask about the attempt now would only bring another.
func (c call) restsAfterUnprovenVoid() bool {
	b, now := c.rare(), c.time()
	askedLately := b.SettleEpoch == c.instance().Number && now.Tick < b.SettleTick+unprovenVoidCalls*now.Call
	return b.Recipient.GetUnprovenVoid() && askedLately
}

// mayGetUnprovenVoid is for an attempt that is about to end on somebody's word.
func (c call) mayGetUnprovenVoid() bool {
	return c.instance().Controller().MayGetAnothersVoid(c.sent())
}

// isUnprovenVoid is for an answer that comes after its attempt was settled.
func isUnprovenVoid(late *wire.Reply, settled *wire.Settled) bool {
	return len(late.Body) == 0 && (!late.Proven || settled.UnprovenVoid)
}

func (e *Engine) gradeChallenge(in *instances.Instance, answer *wire.ChallengeAnswer) {
	controller := in.Controller()
	if !controller.Awaits(answer) {
		return
	}
	if controller.IsAnother(answer) {
		e.interruptEarlierAttempts(in)
	}
	controller.Grade(answer)
	e.pool.PutChallenge(in)
	e.pool.OfferPlace(in)
	e.pool.Stir(in)
}
