package engine

import (
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/wire"
)

// A bad reply is one that is too long or malformed. Nothing is guessed from it: its
// call is in doubt until a good reply comes or a person resolves it.

// maxDoublings caps the wait between two requests to settle a call with bad
// replies. By default it ends at a little over three minutes.
const maxDoublings = 6

func (e *Engine) badReply(bad *wire.BadReply) Refusal {
	switch call := e.boundCall(bad.Call); {
	case !call.exists() && bad.Performed:
		late := &wire.Reply{Call: bad.Call, Body: bad.Abridged, Shim: bad.Shim, Instance: bad.Instance}
		if len(late.Body) == 0 {
			late.Body = []byte(proof.Unreadable)
		}
		return e.lateReply(late)
	case !call.exists(), !wentTo(call.madeTo(), bad.Instance):
	case !entitled(bad.Shim, false, call.heardBy()):
		return Unentitled
	default:
		call.takeBadReply(bad)
	}
	return Accepted
}

func (c call) takeBadReply(bad *wire.BadReply) {
	e := c.task.engine
	switch {
	case c.rare().BadReplies > 0:
	case len(bad.Abridged) > 0 && c.reader().Understands(bad.Abridged):
		// Its only fault is its length, or that it is not final, so the system is at work.
		c.instance().Breaker.GoodReply()
		e.hear(c)
	case c.instance().Breaker.BadReply():
		e.hearBadly(c)
	}
	if c.isRepeatable() {
		c.retryLater(0)
		return
	}
	c.change(func() {
		c.becomeInDoubt()
		c.noteBadReply(bad)
		c.LeftLane = c.LeftLane || c.mayLeaveLane()
	})
	c.keepAsProof(bad.Abridged, bad.Shim)
	if c.Binding.Performed {
		c.overtake()
	}
	if c.LeftLane {
		c.leaveLane()
	}
}

// mayLeaveLane reports whether later calls may go on without this one's reply.
//
// A call in doubt holds its lane because it might still be performed, after a later one.
// That can't happen to a call that is known to be done. But if its task has a call still
// to make in another lane, such as a ledger entry after a charge, the later tasks would
// only be stuck there, and past their point of no return. And in total ordering none of
// them could end.
func (c call) mayLeaveLane() bool {
	e := c.task.engine
	if !c.Binding.Performed || c.claim == 0 || e.state.Settings.GetTotal() {
		return false
	}
	for i := range c.task.callCount() {
		if other := c.task.call(i); other != c && other.unfinished() && other.hasLane {
			return false
		}
	}
	return true
}

// mayAskAgain reports whether it is time to ask for a reply that was bad. It will
// most likely be as bad again, so each wait is twice the last, whatever the epoch.
func (c call) mayAskAgain() bool {
	b, now := c.rare(), c.time()
	wait := now.Call << min(b.BadReplies-1, maxDoublings)
	return b.SettleEpoch == 0 || now.Tick >= b.SettleTick+wait
}

// beyondHope reports whether the call's reply was bad or missing, and no better one is expected.
func (c call) beyondHope() bool {
	b := c.rare()
	return b.BadReplies > 1 || b.BadReplies == 1 && !c.canBeSettled() || c.hasNoWayLeft()
}
