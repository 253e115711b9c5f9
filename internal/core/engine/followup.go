package engine

import (
	"bytes"
	"slices"

	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A vendor's API can't settle. An attempt that has no reply may still be followed up in two ways.
// Either brings its reply or nothing, and neither ever voids it.
//
//	lookup      asks whether it was performed. A call that is not found may still be on its way.
//	redelivery  sends the same bytes under the same idempotency key. That may perform the call.
//
// So a redelivery is voted on like a call, and from then on nothing that was learned before it can void the attempt.

// keepForFollowUp does nothing for a call that can't be followed up, as most can't.
func (c call) keepForFollowUp(request []byte) {
	if abilities := c.instance().Abilities; abilities.GetKeyKeptMs() != 0 || len(abilities.GetLookups()) > 0 {
		c.ownRare().FollowUp = &wire.FollowUp{Request: bytes.Clone(request), Terms: c.terms(), KeyKeptMs: abilities.KeyKeptMs}
	}
}

// terms covers all that must be as it was for a redelivery to be safe. A key protects only the same bytes at the same
// server. A cell that was restored may have forgotten a later attempt. And once the time has stepped, the key's age is unknown.
func (c call) terms() uint64 {
	state := c.task.engine.state
	var terms table.Digest
	for _, term := range [...]uint64{c.instance().Abilities.GetWording(), state.Incarnation, uint64(c.task.SteppedMs), state.Timekeeping.OverdueAdmission} {
		terms.AddNumber(term)
	}
	return uint64(terms)
}

// redeliverUntilMS returns the cell's time from which the attempt must not be sent again.
func (c call) redeliverUntilMS() int64 {
	t, f := c.task, c.rare().FollowUp
	if f == nil || f.Terms != c.terms() {
		return 0
	}
	untilMS := c.Binding.BoundMs + min(f.KeyKeptMs, c.instance().Abilities.GetKeyKeptMs())/2
	switch {
	case t.hasActed():
		return untilMS
	case t.rare().Cancellation != nil, t.engine.late(t, t.engine.state.NowMs):
		return 0
	}
	return min(untilMS, t.engine.deadlineMS(t))
}

func (c call) mayRedeliver() bool { return c.task.engine.state.NowMs < c.redeliverUntilMS() }

func (c call) redeliveries() uint32 { return c.rare().FollowUp.GetRedeliveries() }

// mayHaveMisheard reports whether that shim may have taken a follow-up's response for the call's own.
// One that has followed the call up itself knows of the danger.
func (c call) mayHaveMisheard(shim string) bool {
	r := c.rare()
	if r.FollowUp.GetCount() == 0 {
		return false
	}
	return c.instance().Abilities.GetEchoes() && !slices.Contains(r.Settlers, shim)
}

// lacksReply reports whether an attempt is out, and no reply to it is expected.
func (c call) lacksReply() bool { return c.inDoubt() || c.Binding.NoReply }

// followUps counts those of one tick.
type followUps map[*instances.Instance]int

// followUp is for each tick, and each call that lacks its reply.
func (e *Engine) followUp(c call, made followUps) {
	c.noteForwarded()
	if !c.lacksReply() || !c.wasSent() || !c.instance().Open || c.task.Suspended {
		return
	}
	if c.isRepeatable() {
		if c.isDueAgain() {
			c.retryLater(0)
		}
		return
	}
	f := c.rare().FollowUp
	if f == nil || !c.mayBeAskedAbout() {
		return
	}
	if !e.pool.TakesFollowUp(c.instance(), made[c.instance()]) || !c.followUpIsDue() {
		return
	}
	canLookUp := slices.Contains(c.instance().Abilities.GetLookups(), c.spec.Name)
	// They take turns, and the lookup goes first because it performs nothing.
	switch lookupsTurn := canLookUp && f.Count%2 == 0; {
	case c.mayRedeliver() && !lookupsTurn:
		f.Redeliveries++
		f.UnsentNonce, f.UnsentNumber = c.instance().Nonce, c.instance().NextNumber()
		e.ask(c, batch.Vote{Request: f.Request, Redelivery: true, DeadlineMs: c.redeliverUntilMS()})
	case canLookUp:
		e.ask(c, batch.Vote{Request: f.Request, Lookup: true})
	default:
		return
	}
	f.Count++
	made[c.instance()]++
}

// followUpIsDue cuts a long wait short once the system or a shim is back, since the outage was most likely the cause.
func (c call) followUpIsDue() bool {
	e, b := c.task.engine, c.rare()
	if e.isAhead(b.PausedUntilMs) {
		return false
	}
	if b.FollowUp.Count == 0 {
		return true
	}
	wait := c.backoffMS(b.FollowUp.Count)
	if b.SettleEpoch != c.instance().Number || b.SettleTick < c.instance().Breaker.BackTick() {
		wait = min(wait, e.pool.CallMS(c.instance()))
	}
	return !e.isAhead(b.SettleMs + wait)
}

// noteForwarded dates the end of a redelivery's wait for its shim, which may have been paused.
func (c call) noteForwarded() {
	f := c.rare().FollowUp
	if f.GetUnsentNumber() == 0 {
		return
	}
	if in := c.instance(); !in.Holds(f.UnsentNonce) || in.Forwarded >= f.UnsentNumber {
		f.UnsentNonce, f.UnsentNumber, f.ForwardedMs = 0, 0, c.task.engine.state.NowMs
	}
}

// HasUnsentRedelivery reports whether a shim has yet to send, or to drop, a redelivery that was voted for the task.
func (e *Engine) HasUnsentRedelivery(tenant, id string) bool {
	task := e.named(taskKey{tenant, id})
	if !task.exists() {
		return false
	}
	for i := range task.callCount() {
		if task.call(i).hasUnsentRedelivery() {
			return true
		}
	}
	return false
}

func (c call) hasUnsentRedelivery() bool {
	if c.redeliveries() == 0 {
		return false
	}
	if c.rare().FollowUp.UnsentNumber != 0 || c.mayBeQueued() {
		return true
	}
	// A vote from before library 2 has left no number.
	id := c.attemptID()
	return slices.ContainsFunc(c.instance().Epoch.Stream(), func(vote *batch.Vote) bool { return vote.Redelivery && vote.Call == id })
}

// QueueShare is the share of a call's time for which a shim may hold what it has forwarded, for want of a socket or a token.
const QueueShare = 3

// mayBeQueued is for a call that has been redelivered. Lookups go on after a cancellation, and redeliveries don't.
func (c call) mayBeQueued() bool {
	e := c.task.engine
	lastVotedMS := min(c.rare().SettleMs, c.task.rare().Cancellation.GetAtMs())
	return e.isAhead(max(lastVotedMS, c.rare().FollowUp.ForwardedMs) + tickMS + e.pool.CallMS(c.instance())/QueueShare)
}
