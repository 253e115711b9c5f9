package engine

import (
	"bytes"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/wire"
)

// reply takes a shim's report of what a system said.
func (e *Engine) reply(reply *wire.Reply) Refusal {
	if reply.RelayedBy != "" {
		return e.relayedReply(reply)
	}
	call := e.boundCall(reply.Call)
	if !call.exists() {
		return e.lateReply(reply)
	}
	if wentTo(call.madeTo(), reply.Instance) {
		return e.replyTo(call, reply)
	}
	return Accepted // The shim only passes on what an instance says, though that can't know of another's call.
}

// replyTo takes a reply to an attempt that is out. It does not look at the reply's Call.
func (e *Engine) replyTo(call call, reply *wire.Reply) Refusal {
	switch void := len(reply.Body) == 0; {
	case !entitled(reply.Shim, void, call.heardBy()) && !e.mayHaveQuizzed(reply, call.madeTo()):
		return Unentitled
	case call.mayHaveMisheard(reply.Shim):
	case reply.Unasked:
		call.keepAsProof(reply.Body, reply.Shim)
	case void:
		call.takeVoid(reply)
	case call.contradicts(reply.Body, true):
		call.takeBadReply(&wire.BadReply{Performed: true, Abridged: reply.Body, Shim: reply.Shim})
	case e.program.Take(int(call.task.slot), call.spec.index, reply.Body):
		call.instance().Breaker.GoodReply()
		e.hear(call)
		call.timeReply()
		call.timeTurn()
		e.forecast.WeighReply(call.instance(), reply.Body)
		call.weighHeard(reply)
		call.keepForQuiz()
		call.revealRecipient()
		e.conclude(call, reply.Body)
		call.taken = true
	default:
		call.takeBadReply(&wire.BadReply{Performed: true, Abridged: reply.Body, Shim: reply.Shim})
	}
	return Accepted
}

// heardBy has the shim that an attempt was bound to, and those that were asked to settle it.
type heardBy struct {
	shim     string
	settlers []string
}

func (c call) heardBy() heardBy { return heardBy{c.shim(), c.rare().Settlers} }

// entitled reports whether a shim can know what it says. The shim that the
// attempt was bound to can have heard a reply, in any of its incarnations. Only one that was
// asked to settle the attempt can have heard that it is void.
func entitled(shim string, void bool, attempt heardBy) bool {
	return !void && shim == attempt.shim || slices.Contains(attempt.settlers, shim)
}

// canHaveHeard is entitled for a reply to an attempt that went to the instance of that name. Any of the instance's
// shims may have been given the attempt as a quiz, by any cell, so none can check that. Such a reply therefore
// answers no call, and is proof only within its tenant's share of the incidents.
func (e *Engine) canHaveHeard(reply *wire.Reply, attempt heardBy, instance string) bool {
	return entitled(reply.Shim, len(reply.Body) == 0, attempt) || e.mayHaveQuizzed(reply, instance)
}

func (e *Engine) mayHaveQuizzed(reply *wire.Reply, instance string) bool {
	if !mayAnswerAQuiz(reply) {
		return false
	}
	tenant, _, system := callid.Parse(reply.Call)
	in := e.pool.Find(system, wire.InstanceID(instance))
	return in != nil && in.Listing.MayFront(reply.Shim) && e.incidents.RoomForEvidence(tenant) == nil
}

// mayAnswerAQuiz is true of any unasked reply, since a quiz that was put twice is answered again once nothing is owed.
func mayAnswerAQuiz(reply *wire.Reply) bool { return reply.Unasked && len(reply.Body) > 0 }

// lateReply takes a reply to an attempt that is over. Nearly all are copies.
func (e *Engine) lateReply(reply *wire.Reply) Refusal {
	tenant, id, _ := callid.Parse(reply.Call)
	running, stored := e.locate(taskKey{tenant, id})
	if running.exists() {
		e.scratch = running.appendTo(e.scratch[:0])
		stored.Encoded = e.scratch
	}
	if ondisk.IsAnsweredBy(stored.Encoded, callid.Name(reply.Call), reply.Body) {
		return Accepted // A change of leader brings thousands of these, just when the cell is behind.
	}
	attempt, made := e.findAttempt(reply.Call)
	if !made {
		e.hearDropped(attempt, reply)
		return Accepted
	}
	if !wentTo(attempt.Instance(), reply.Instance) && reply.RelayedBy == "" { // The cell that relays a reply has checked that.
		return Accepted
	}
	if settled := attempt.Settled(); settled != nil {
		if !e.canHaveHeard(reply, heardBy{settled.Shim, settled.Settlers}, attempt.Instance()) {
			return Unentitled
		}
		if isUnprovenVoid(reply, settled) {
			return Accepted
		}
	} else if !e.isSecondReply(attempt, reply) {
		return Accepted
	}
	e.judge.WeighLate(attempt, reply)
	return Accepted
}

// isSecondReply reports whether a shim that can know gives other bytes than those that
// answered the attempt.
func (e *Engine) isSecondReply(a proof.Attempt, reply *wire.Reply) bool {
	call := a.Call()
	differs := a.Number > call.Voids && len(reply.Body) > 0 && !bytes.Equal(reply.Body, call.Reply)
	return differs && e.canHaveHeard(reply, heardBy{call.Shim, call.Settlers}, a.Instance())
}
