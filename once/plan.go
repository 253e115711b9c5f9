package once

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

// Plan is what a task declares when it is admitted, from its request alone. The task
// takes its place behind the earlier ones that declared the same state or lane, and runs
// side by side with all others. A task only ever waits for earlier ones, so there can be
// no deadlock.
//
// See also [State.Claim], [History.Claim] and [Call.InOrder].
type Plan struct {
	plan    engine.Plan
	calls   []AnyCall
	copies  arena
	version int
	// These save most records' programs an allocation.
	claimSpace [2]engine.Claim
	laneSpace  [4]string
}

// Dated gives the time at which the request says that it was made. A new request is
// refused if that is too long ago or too far ahead. This is what makes it safe to forget
// old records: a resend that comes after its record is gone is refused as too old.
// Without a date, such a resend is taken for a new request.
func (p *Plan) Dated(at time.Time) { p.plan.DatedNS, p.plan.Undated = unixNano(at), false }

// Valid refuses a new request before one time and after another. A zero time is no bound.
// While the cell's time and its replicas' clocks disagree on that, the client may be told to
// try again. So take the times from the client, and not from App.Stamp, which moves at each try.
func (p *Plan) Valid(from, until time.Time) {
	if !from.IsZero() {
		p.plan.Validity.NotBeforeNS = unixNano(from)
	}
	if !until.IsZero() {
		p.plan.Validity.NotAfterNS = unixNano(until)
	}
}

// Ends brings the task's deadline forward to that time. A zero time says nothing.
func (p *Plan) Ends(at time.Time) {
	if !at.IsZero() {
		p.plan.EndNS = unixNano(at)
	}
}

// Sent gives the sender's clock when it sent the request, if that may be well after its date.
// While the cell's time and its replicas' clocks disagree on [Plan.Valid], it decides between
// them. Without it, the date does. A zero time says nothing.
func (p *Plan) Sent(at time.Time) {
	if !at.IsZero() {
		p.plan.SentNS = unixNano(at)
	}
}

// About names whom or what the task is about, such as a customer. The trail of who did
// what is searched by it.
func (p *Plan) About(subject string) { p.plan.Subject = subject }

// unixNano saturates where Time.UnixNano would wrap a far-off year round to today.
func unixNano(at time.Time) int64 { return int64(at.Sub(time.Unix(0, 0))) }

func (p *Plan) reset(calls []AnyCall) {
	p.calls = calls
	p.plan = engine.Plan{Undated: true, Claims: p.claimSpace[:0], Lanes: append(p.laneSpace[:0], make([]string, len(calls))...)}
}

func (p *Plan) claim(claim engine.Claim) {
	clashes := func(other engine.Claim) bool { return other.State == claim.State && other.History != claim.History }
	switch {
	case slices.Contains(p.plan.Claims, claim): // As in a transfer from an account to itself.
	case slices.ContainsFunc(p.plan.Claims, clashes):
		panic("once: a State and a History are both named " + claim.State)
	case len(p.plan.Claims) == engine.MaxClaims:
		panic("once: a task has too many claims")
	default:
		p.plan.Claims = append(p.plan.Claims, claim)
	}
}
