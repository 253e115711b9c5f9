package engine

import (
	"reflect"

	"larchfield.example/unidose/internal/core/engine/forecast"
	"larchfield.example/unidose/internal/core/wire"
)

// layOut is the reverse of encode.go. The task keeps parts of the saved one, and must then enter.
func (e *Engine) layOut(saved *wire.Task) liveTask {
	t := e.blankTask(e.tenants.Of(saved.Tenant), saved.Id)
	t.cell, t.Admission, t.Position, t.Moves, t.Resumed = e.names.Ref(saved.Cell), saved.Admission, saved.Position, saved.Moves, saved.Resumed
	t.AdmittedMs, t.EndedMs, t.StampUs, t.SteppedMs, t.LookbackMs = saved.AdmittedMs, saved.EndedMs, saved.StampUs, saved.SteppedMs, saved.LookbackMs
	t.HoldsClaims, t.Suspended, t.StaleReads, t.Committed = saved.HoldsClaims, saved.Suspended, saved.StaleReads, saved.Committed
	t.OpensRound, t.WaitedAcrossTags, t.Version, t.AsideUntilTick = saved.OpensRound, saved.WaitedAcrossTags, saved.Version, saved.AsideUntilTick
	t.rounds.Placed, t.rounds.Unplaced = roundOf(saved.PlacedRound), roundOf(saved.UnplacedRound)
	t.EventMs = saved.EventMs
	t.keep(&t.requestText, saved.Request)
	t.keep(&t.notesText, saved.Notes)
	t.keepText(&t.placedByText, saved.PlacedBy)
	t.keepText(&t.doorText, saved.Door)
	t.keepOutcome(&t.outcome, Outcome{saved.Result, saved.Reason})
	for i, value := range saved.Reads {
		t.keepRead(read{saved.ReadMarks[i], value})
	}
	for _, wait := range saved.Waits {
		t.keepWait(wait)
	}
	rare := rareTask{
		Fault: saved.Fault, Resolutions: saved.Resolutions, Settled: saved.Settled, Resends: saved.Resends,
		Cancellation: saved.Cancellation, Particulars: saved.Particulars, NameEntry: saved.NameEntry, Overriding: saved.Overriding,
		BroughtBy: saved.BroughtBy, LeftMs: saved.LeftMs, KeptFromMs: saved.KeptFromMs, WindowMs: saved.WindowMs,
		Copied: saved.Copied, Parked: saved.Parked, Inherited: saved.Inherited, RanAt: saved.RanAt, Subject: saved.Subject, Raised: saved.Raised,
	}
	if !isZero(&rare) {
		rare.calls = t.ownRare().calls
		*t.ownRare() = rare
	}
	for i, call := range saved.Calls {
		t.call(i).layOut(call)
	}
	return t
}

func roundOf(saved *wire.Round) forecast.Round {
	return forecast.Round{Chain: saved.GetChain(), Number: saved.GetNumber()}
}

func (c call) layOut(saved *wire.Call) {
	names := &c.task.engine.names
	c.Stage, c.Voids, c.Epoch, c.RequestMark = saved.Stage, saved.Voids, saved.Epoch, saved.RequestMark
	c.BoundAfterUs, c.AnsweredAfterUs = saved.BoundAfterUs, saved.AnsweredAfterUs
	c.Overtaken, c.LeftLane, c.HandedBack, c.Early = saved.Overtaken, saved.LeftLane, saved.HandedBack, saved.Early
	c.madeToName, c.shimName = names.Ref(saved.Instance), names.Ref(saved.Shim)
	c.task.keep(&c.replyText, saved.Reply)
	rare := rareCall{
		SettledVoids: saved.SettledVoids, Taken: saved.Taken, PausedUntilMs: saved.PausedUntilMs, Settlers: saved.Settlers,
		LoggedCell: saved.LoggedCell, LoggedNumber: saved.LoggedNumber, LoggedVersion: saved.LoggedVersion,
		LoggedAttempt: saved.LoggedAttempt, LoggedRequest: saved.LoggedRequest,
	}
	if b := saved.Binding; b != nil {
		c.Binding = binding{
			Nonce: b.Nonce, Number: b.Number, Tick: b.Tick, DueTick: b.DueTick, BoundMs: b.BoundMs, RequestBytes: b.RequestBytes,
			InDoubt: b.InDoubt, OnProbation: b.OnProbation, Alone: b.Alone, NoReply: b.NoReply,
			Performed: b.Performed, Endless: b.Endless, Stopped: b.Stopped,
		}
		c.shimName, rare.Settlers = names.Ref(b.Shim), b.Settlers
		rare.rareBinding = rareBinding{
			DoubtTick: b.DoubtTick, SettleEpoch: b.SettleEpoch, SettleTick: b.SettleTick, SettleMs: b.SettleMs,
			BadReplies: b.BadReplies, Batches: b.Batches, Heard: b.Heard, FollowUp: b.FollowUp, Recipient: b.Recipient,
		}
	}
	if !isZero(&rare) {
		*c.ownRare() = rare
	}
}

// isZero is for a struct that can't be compared, because it has lists.
func isZero[T any](value *T) bool { return reflect.ValueOf(value).Elem().IsZero() }
