package identity

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// A bar is a cancellation that no sender has asked for: a fact or a docket has taken the place of one task. It stops only
// the request that it fits, and no child. Any other request may take the id, which then keeps the barred one out.

// maxBars bounds those under one id. Any more bar it for every request.
const maxBars = 16

// Bar returns one for the task with those particulars, whose place the named fact or docket has taken.
func Bar(by, door, name string, particulars []string) *wire.Cancel {
	bar := &wire.Bar{}
	for _, particular := range particulars {
		bar.Particulars = append(bar.Particulars, strings.Clone(particular)) // A task in flight keeps it.
	}
	return &wire.Cancel{By: by, Door: door, Why: name + " has taken its place", Bar: bar}
}

// Sign returns what a first cancellation leaves with its task.
func Sign(cancel *wire.Cancel, by string, atMS int64) *wire.Signature {
	signature := &wire.Signature{By: by, Why: cancel.Why, AtMs: atMS, Holds: cancel.Holds}
	if cancel.Bar != nil {
		signature.Bars = []*wire.Bar{cancel.Bar}
	}
	return signature
}

// Again returns what a later cancellation makes of that. A sender's own outranks a bar, and one for good outranks a hold.
func Again(first *wire.Signature, cancel *wire.Cancel) *wire.Signature {
	again := &wire.Signature{By: first.By, Why: first.Why, AtMs: first.AtMs, Holds: first.Holds, Bars: first.Bars}
	isListed := func(bar *wire.Bar) bool {
		return len(bar.Particulars) == 0 || slices.Equal(bar.Particulars, cancel.Bar.Particulars)
	}
	switch {
	case cancel.Bar == nil:
		again.Holds, again.Bars = cancel.Holds && !StopsChildren(first), nil
	case len(first.Bars) == 0, slices.ContainsFunc(first.Bars, isListed):
	case len(first.Bars) == maxBars:
		again.Bars = []*wire.Bar{{}}
	default:
		again.Bars = append(slices.Clone(first.Bars), cancel.Bar)
	}
	return again
}

// IsRepeat reports whether the task has all that the cancellation would give it, and is kept for a retention from now on.
func IsRepeat(task *wire.Task, cancel *wire.Cancel, nowMS int64) bool {
	if task.Cancellation == nil || !Again(task.Cancellation, cancel).EqualVT(task.Cancellation) {
		return false
	}
	return task.EndedMs == 0 || ondisk.KeptFromMS(task) >= nowMS
}

// RenewedMS returns when the retention of a repeated cancellation begins. That is a little ahead, so that a sender which keeps repeating itself takes few slots.
func RenewedMS(nowMS, retentionMS int64) int64 {
	const maxLeadMS, renewalsPerRetention = 60_000, 1000
	return nowMS + min(maxLeadMS, retentionMS/renewalsPerRetention)
}

// StopsChildren reports whether a task's cancellation, which may be nil, is a sender's own and for good.
func StopsChildren(cancellation *wire.Signature) bool {
	return cancellation != nil && !cancellation.Holds && len(cancellation.Bars) == 0
}

// Spares reports whether a cancellation has only bars, and none of them fits the request that has come under the id.
func Spares(cancellation *wire.Signature, id string, request Request) bool {
	fits := func(bar *wire.Bar) bool { return request.Match(id, bar.Particulars) != NoMatch }
	return len(cancellation.Bars) > 0 && !slices.ContainsFunc(cancellation.Bars, fits)
}

// Unbarred returns what is under an id as a sender's cancellation finds it. That takes the place of any bars
// that wait there, and keeps out all that they did: a request that it does not fit is refused as taken.
func Unbarred(task *wire.Task) *wire.Task {
	if task.Request == nil && len(task.Cancellation.GetBars()) > 0 {
		return &wire.Task{Tenant: task.Tenant, Id: task.Id}
	}
	return task
}
