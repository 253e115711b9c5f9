package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
)

// Submit admits a request, in its stored form, unless it was admitted before, and waits
// for its task to end. After wait it returns the record as it stands.
func (s Service) Submit(ctx context.Context, grant access.Grant, tenant, id string, request []byte, wait time.Duration) (*record.Record, error) {
	if err := s.allowSubmission(grant, tenant, id); err != nil {
		return nil, err
	}
	return s.Report(ctx, grant, tenant, id, request, wait)
}

// Report is Submit for a caller that has checked the grant and the id, which may be a fact's.
func (s Service) Report(ctx context.Context, grant access.Grant, tenant, id string, request []byte, wait time.Duration) (*record.Record, error) {
	task, answer, err := s.submit(ctx, grant, tenant, id, request, wait, nil)
	if task != nil || err != nil {
		return task, err
	}
	return s.outcome(ctx, grant, answer)
}

// submit returns the log's answer, unless it has no need to ask.
func (s Service) submit(ctx context.Context, grant access.Grant, tenant, id string, request []byte, wait time.Duration, sequel *replica.Sequel) (*record.Record, replica.Answer, error) {
	if s.mayBeStored(tenant, id) {
		if task, err := s.answerResend(ctx, grant, tenant, id, request, wait); task != nil || err != nil {
			return task, replica.Answer{}, err
		}
	}
	run := runOf(grant, tenant, id, request)
	return nil, hold(ctx, wait, func(wait time.Duration) replica.Answer {
		request := replica.TasksRequest(run)
		request.Hasty, request.Sequel = ctx.Value(haste{}) != nil, sequel
		return s.Replica.Do(ctx, request, wait)
	}), nil
}

type haste struct{}

// Hasty returns a context under which Submit makes its request Hasty.
func Hasty(ctx context.Context) context.Context {
	return context.WithValue(ctx, haste{}, true)
}

// UnlessResent is given both results of App.Parse. It returns nil if the request may be submitted.
// To refuse the resend of a task that an earlier build admitted would say that it was never done.
// The cell is asked by a read, so that no other refused request reaches the log or the rules.
func (s Service) UnlessResent(ctx context.Context, grant access.Grant, tenant, id string, request []byte, refusal error) error {
	if refusal == nil || request == nil || app.CheckName(s.idField, id) != nil {
		return refusal
	}
	task, err := s.find(ctx, grant, access.Submitting, tenant, id)
	if task == nil {
		return cmp.Or(err, refusal)
	}
	repeats := func(earlier *wire.Sending) bool { return s.App.Same(earlier.Request, request) }
	if !s.App.Same(task.Request, request) && !slices.ContainsFunc(task.Resends, repeats) {
		return s.Worded(ErrTaken)
	}
	return nil
}

func (s Service) allowSubmission(grant access.Grant, tenant, id string) error {
	return cmp.Or(s.Allow(grant, access.Submitting, tenant), app.CheckName(s.idField, id))
}

func senderOf(grant access.Grant) batch.Sender {
	if grant.Door == trail.JSON {
		return batch.Sender{By: grant.Name}
	}
	return batch.Sender{By: grant.Name, Door: grant.Door}
}

// runOf returns a batch of one.
func runOf(grant access.Grant, tenant, id string, request []byte) batch.Run {
	run := batch.Run{Sender: senderOf(grant)}
	run.Add(tenant, id, request)
	return run
}

func (s Service) outcome(ctx context.Context, grant access.Grant, answer replica.Answer) (*record.Record, error) {
	task, err := s.recordIn(new(record.Decoder), answer)
	if err != nil {
		return nil, err
	}
	if err := s.completeResend(ctx, grant, task); err != nil {
		return nil, err
	}
	return task, nil
}

// completeResend must come before a record is shown to a sender.
func (s Service) completeResend(ctx context.Context, grant access.Grant, task *record.Record) error {
	if err := s.findOverride(ctx, grant, task); err != nil {
		return err
	}
	return s.noteList(ctx, resendEvents(grant, task))
}

func (s Service) recordIn(records *record.Decoder, answer replica.Answer) (*record.Record, error) {
	if answer.Refusal == engine.Malformed {
		return nil, s.badField("body", "is not a request that the rules can plan")
	}
	if err := s.refusal(answer); err != nil {
		return nil, err
	}
	task, err := records.Decode(s.App, answer.Record)
	if err != nil {
		return nil, err
	}
	task.Created, task.Incidents = answer.Created, answer.Incidents
	return task, nil
}

// Get returns a task's record, in any state.
func (s Service) Get(ctx context.Context, grant access.Grant, tenant, id string) (*record.Record, error) {
	return s.getAs(ctx, grant, access.Reading, tenant, id)
}

func (s Service) getAs(ctx context.Context, grant access.Grant, role access.Role, tenant, id string) (*record.Record, error) {
	task, err := s.find(ctx, grant, role, tenant, id)
	if task == nil {
		return nil, cmp.Or(err, s.Worded(ErrNotFound))
	}
	if err := s.findOverride(ctx, grant, task); err != nil {
		return nil, err
	}
	if err := s.noteRead(ctx, eventOf(grant, s.App.Words.Task, tenant, task.Subject(), id)); err != nil {
		return nil, err
	}
	return task, nil
}

// Holder returns the record that a submission or a cancellation under the id is compared with.
func (s Service) Holder(ctx context.Context, grant access.Grant, tenant, id string) (*record.Record, error) {
	task, err := s.find(ctx, grant, cancellingRole(grant), tenant, id)
	if task == nil {
		return nil, cmp.Or(err, s.Worded(ErrNotFound))
	}
	return task, nil
}

// IsOvertaken reports whether a cancellation has waited under the id, for a task that has not come, since that time.
func (s Service) IsOvertaken(ctx context.Context, grant access.Grant, tenant, id string, since time.Time) (bool, error) {
	if err := s.allowTask(grant, cancellingRole(grant), tenant, id); err != nil {
		return false, err
	}
	var overtaken bool
	look := func(e *engine.Engine) { overtaken = e.IsOvertaken(tenant, id, since.UnixMilli()) }
	if err := s.read(ctx, grant, tenant, DefaultWait, always(look)); err != nil {
		return false, err
	}
	return overtaken, nil
}

func (s Service) allowTask(grant access.Grant, role access.Role, tenant, id string) error {
	return cmp.Or(s.Allow(grant, role, tenant), app.CheckTaskID(s.idField, id))
}

// find returns nil after an error, and if the id has no record.
func (s Service) find(ctx context.Context, grant access.Grant, role access.Role, tenant, id string) (*record.Record, error) {
	if err := s.allowTask(grant, role, tenant, id); err != nil {
		return nil, err
	}
	return s.lookUp(ctx, grant, tenant, id, DefaultWait)
}

func (s Service) lookUp(ctx context.Context, grant access.Grant, tenant, id string, wait time.Duration) (*record.Record, error) {
	var encoded []byte
	var incidents int
	var lookup engine.Lookup
	look := func(e *engine.Engine) { lookup, incidents = e.BeginLookup(tenant, id), len(e.IncidentsOf(tenant, id)) }
	finish := func(view *engine.View) (int, error) {
		encoded = lookup.Record(view)
		return len(encoded), nil
	}
	err := s.read(ctx, grant, tenant, wait, func(e *engine.Engine, _ uint64) bool {
		look(e)
		return !lookup.AwaitsDate
	})
	if err == nil && lookup.NeedsView {
		err = s.fetchRecord(ctx, grant, tenant, look, finish)
	} else if err == nil {
		_, err = finish(nil)
	}
	if err != nil || encoded == nil {
		return nil, err
	}
	task, err := record.Decode(s.App, encoded)
	if err == nil {
		task.Incidents = incidents
	}
	return task, err
}
