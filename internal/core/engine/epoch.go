package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/wire"
)

// callsOut returns the instance's calls that are out, in order of admission.
func (e *Engine) callsOut(in *instances.Instance) []call {
	calls := make([]call, 0, in.Out.Len())
	for attempt := range in.Out.All() {
		calls = append(calls, e.callAt(attempt.Call))
	}
	slices.SortFunc(calls, func(a, b call) int { return cmp.Or(compareNumbers(a.task, b.task), a.spec.index-b.spec.index) })
	return calls
}

func (e *Engine) openEpoch(open *wire.OpenEpoch) {
	in := e.pool.Addressed(open.System, open.Instance)
	if in == nil || !in.IsNext(open) || !in.Listing.MayFront(open.Shim) {
		return
	}
	e.shut(in, true)
	e.noteRecipients(in, open.Restarted)
	in.Begin(open)
	in.ShimName = e.names.Ref(open.Shim)
	in.Controller().Connect(open)
	e.pool.OfferPlace(in)
	e.pool.AnnounceEpoch(in)
	e.pool.PutChallenge(in)
	// No task need be woken in case the system has become ordered. Those behind a call that is out wait for its end.
	for _, call := range e.callsOut(in) {
		e.trySettle(call)
	}
}

func (e *Engine) closeEpoch(close *wire.CloseEpoch) {
	in := e.pool.Addressed(close.System, close.Instance)
	if in == nil {
		return
	}
	e.voidUnforwarded(in, close)
	switch {
	case close.Number == in.Number+1:
		// It has overtaken its own OpenEpoch, which must now fail.
		e.skipTo(in, close.Number, close.Nonce)
	case in.Holds(close.Nonce):
		// Only the first close counts. While a shim's own is on its way through a slow log,
		// the leader sees an epoch that nobody holds, and adds another.
		e.shut(in, !close.Draining)
		if !close.Draining {
			e.pool.PutOnProbation(in)
		}
	}
	if close.Nonce == in.Nonce {
		e.takeLastNewsOfRecipient(in, close)
	}
}

// voidUnforwarded comes before the epoch is shut, so that no such call is taken for one that its system left unanswered.
func (e *Engine) voidUnforwarded(in *instances.Instance, close *wire.CloseEpoch) {
	if close.Forwarded == nil {
		return
	}
	for _, call := range e.callsOut(in) {
		if b := &call.Binding; call.isOut() && b.Nonce == close.Nonce && b.Number > *close.Forwarded && !call.contradicts(nil, true) {
			call.void()
		}
	}
}

// shut closes the instance's epoch, if that is open.
func (e *Engine) shut(in *instances.Instance, doubt bool) {
	if !in.Open {
		return
	}
	e.pool.Rouse(in)
	e.pool.AnnounceEpoch(in)
	in.Breaker.Lose(e.state.Ticks)
	in.Close()
	for _, call := range e.callsOut(in) {
		if call.counted.IsAwaited() {
			call.leavePlaceToOthers()
			call.change(func() { call.loseEpoch(doubt) })
		}
	}
}

func (e *Engine) skipTo(in *instances.Instance, number, nonce uint64) {
	e.pool.Rouse(in)
	e.pool.AnnounceEpoch(in)
	e.shut(in, true)
	e.noteRecipients(in, false)
	in.SkipTo(number, nonce)
	in.Controller().Disconnect()
}

func (e *Engine) forwarded(forwarded *wire.Forwarded) {
	in := e.pool.Addressed(forwarded.System, forwarded.Instance)
	if in == nil || !in.Holds(forwarded.Nonce) || forwarded.Through >= in.NextNumber() {
		return
	}
	e.takeNewsOfRecipient(in, forwarded)
	in.DropVotes(forwarded.Through)
	in.Resize(forwarded.Window, forwarded.SureWindow)
}

// unsent takes back an attempt on the word of the epoch that it was bound to, open or closed.
func (e *Engine) unsent(unsent *wire.Unsent) {
	call := e.boundCall(unsent.Call)
	if !call.exists() || call.instance().System != unsent.System {
		return
	}
	if b := &call.Binding; b.Nonce == unsent.Nonce && b.Number == unsent.Number && !b.Performed && !call.contradicts(nil, true) {
		switch {
		case unsent.NoReply, unsent.Refused && call.mayHaveMisheard(call.shim()):
			call.takeNoReply(unsent)
		case unsent.Refused:
			call.takeRefusal(unsent)
		case unsent.Late:
			call.takeBackLate()
		default:
			e.pool.OfferPlace(call.instance())
			call.void()
		}
	}
}
