package once

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/ondisk"
)

// Recorded is the state of a fact that has succeeded, in place of [App.Done].
const Recorded = engine.Recorded

// FactID returns the id of a fact's task. Facts and other tasks never share one, whatever their senders call them.
func FactID(id string) string { return id + callid.FactSuffix }

// IsFact is given a task's id.
func IsFact(id string) bool { return callid.IsFact(id) }

// Fact says that the request tells of something that has happened, and so comes by [Server.Report]. Its task has its
// position from its admission on, never fails, and can't be cancelled. No date is too old for it. See [App.Receive].
//
// Its calls are in no order, even under total ordering, and can be deferred whatever their system. So it holds up nobody once it
// has committed. A call that is put [Call.InOrder] gives that up, and holds its lane for as long as the fact waits.
//
// A call waits for as long as its system's mapping would not send the field that is tagged once:"fact". So the rules should
// Start such a call and not wait for its reply, which lets the fact wait on disk.
//
// It may name another task, for App.Receive. If it still supersedes that after App.Receive, its admission cancels it. If the id has
// no task yet, it cancels only one that fits the fact's [App.Particulars]. It never cancels the children of that id.
func (p *Plan) Fact(names string, supersedes bool) {
	p.plan.Fact, p.plan.Names, p.plan.Supersedes = true, names, supersedes
}

// Arrival is what a cell knows as it admits a fact.
type Arrival[R any] struct {
	// Named is the request of the task that the fact names, or nil if there is none.
	Named *R
	// MayRepeat says that the fact is dated before a restore, or past the retention. It may then have been
	// recorded and forgotten, so the rules must make no call that they may have made already.
	MayRepeat bool
	// Logged has, by the call's name, the requests that the action logs showed of it after a restore.
	Logged map[string]json.RawMessage
	// Subject is the fact's own, and Ahead how far a sender's clock may be from the cell's.
	Subject Subject
	Ahead   time.Duration
}

// Report is [Server.Submit] for a fact. The record has the id that [FactID] gives. [Server.List] leaves facts out.
func (s *Server[R]) Report(ctx context.Context, grant Grant, tenant, id string, request R, wait time.Duration) (*Record[R], error) {
	if err := cmp.Or(s.MaySubmit(grant, tenant), CheckName("id", id)); err != nil {
		return nil, err
	}
	stored, err := s.toSubmit(ctx, grant, tenant, FactID(id), request)
	if err != nil {
		return nil, err
	}
	return s.typed(s.host.Service.Report(ctx, grant, tenant, FactID(id), stored, wait))
}

// Receive returns what Start will refuse if the request can't be completed.
func (p *program[R]) Receive(known identity.Arrival) (request []byte) {
	if p.rules.App.Receive == nil {
		return nil
	}
	request = []byte{}
	defer contain("Receive", nil)
	arrival := Arrival[R]{MayRepeat: known.MayRepeat, Subject: subjectOf(known.Subject), Ahead: time.Duration(known.AheadMS) * time.Millisecond}
	if len(known.Logged) > 0 {
		arrival.Logged = map[string]json.RawMessage{}
	}
	for _, attempt := range known.Logged {
		arrival.Logged[callid.Name(attempt.Call)] = attempt.Request
	}
	if other := new(R); len(known.Named) > 0 && decodeWhole(p.task.copies.bytes(known.Named), other) == nil {
		arrival.Named = other
	}
	received := p.lend()
	p.rules.App.Receive(&received, arrival)
	if encoded, err := encode(&received); err == nil {
		request = encoded
	}
	return request
}

// Past is an earlier task, as the rules of a later one may see it. It has the replies to its [ReadOnly] calls, and all
// the replies and notes that it had when it committed or ended. Its others may or may not be there, so rules must not read them.
type Past[R any] struct {
	ID         string
	Request    R
	AdmittedAt time.Time

	replies map[string]json.RawMessage
	notes   []byte
}

// Reply returns nil if the call has none.
func (p *Past[R]) Reply(call AnyCall) json.RawMessage { return p.replies[call.Name()] }

// Note returns nil if the task has none of that name.
func (p *Past[R]) Note(name string) json.RawMessage { return noteIn(p.notes, name) }

// Earlier returns the tenant's task with that id, or its last override, if that comes before this one and is within
// the retention. Otherwise it returns nil. It returns [ErrNotYet] while that task may still change its state,
// or lacks the reply to a [ReadOnly] call. It may follow [Task.Commit], and then holds nobody up.
func Earlier[R any](t *Task, id string) (*Past[R], error) { return earlier[R](t, id, true) }

// EarlierSoFar is [Earlier], but does not wait for the replies to ReadOnly calls which that task makes after it has committed.
// Rules that find one missing, and need it, must ask Earlier.
func EarlierSoFar[R any](t *Task, id string) (*Past[R], error) { return earlier[R](t, id, false) }

func earlier[R any](t *Task, id string, withReplies bool) (*Past[R], error) {
	t.countStep()
	encoded, ready := t.task.Earlier(id, withReplies)
	if !ready {
		return nil, ErrNotYet
	}
	if len(encoded) == 0 {
		return nil, nil
	}
	kept, err := ondisk.Decode(t.copies.bytes(encoded))
	past := &Past[R]{ID: kept.Id, AdmittedAt: time.UnixMilli(kept.AdmittedMs).UTC(), replies: map[string]json.RawMessage{}, notes: kept.Notes}
	if cmp.Or(err, decodeWhole(kept.Request, &past.Request)) != nil {
		t.task.Misused("the rules can't read the request of an earlier task")
		return nil, ErrNotYet
	}
	for name, call := range ondisk.CallsOf(kept) {
		past.replies[name] = call.Reply
	}
	return past, nil
}

// Raise opens an incident of that kind for a person to close, and tells the readers of events. The task must be one
// that can no longer fail. Such incidents hold nothing up. A cell keeps 4,096, and then drops the oldest of the tenant that has the most.
func (t *Task) Raise(kind string) {
	if t.countStep(); !isName(kind) || len(t.calls) == 0 {
		t.task.Misused("an incident's kind must be a name, and its App must have a call")
		return
	}
	t.task.Raise(kind)
}
