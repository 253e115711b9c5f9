package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// Override admits the override of the task with that id, unless it was admitted before, and
// waits for it to end. After wait it returns the override's record as it stands.
func (s Service) Override(ctx context.Context, grant access.Grant, tenant, id, why string, wait time.Duration, consents ...*wire.Consent) (*record.Record, error) {
	if err := cmp.Or(s.allowTask(grant, access.Resolving, tenant, id), s.checkWhy(why)); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(wait)
	if err := s.giveNoticeIfStored(ctx, grant, tenant, id, wait); err != nil {
		return nil, err
	}
	command := &wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: tenant, Id: id, By: grant.Name, Door: grant.Door, Why: why, Consents: consents}}}
	isDated := func(e *engine.Engine, _ uint64) bool { return !e.IsUndated(tenant, id+ondisk.OverrideSuffix) }
	send := func() (*record.Record, error) {
		answer := s.commandAs(ctx, grant, tenant, command, max(0, time.Until(deadline)))
		if answer.Undated && s.read(ctx, grant, tenant, resendGrace, isDated) == nil {
			answer = s.commandAs(ctx, grant, tenant, command, max(0, time.Until(deadline)))
		}
		return s.outcome(ctx, grant, answer)
	}
	task, err := send()
	if err != nil || task.EndedMs != 0 || task.Parked || time.Until(deadline) <= 0 {
		return task, err
	}
	// However the wait ends, the override is admitted, and its sender is told what is known of it.
	_ = s.read(ctx, grant, tenant, time.Until(deadline), func(e *engine.Engine, _ uint64) bool { return !e.IsRunning(tenant, task.Id) })
	if later, err := send(); err == nil {
		return later, nil
	}
	return task, nil
}

// Overridable returns the record of a task that was rejected for a reason that can be overridden, to whoever may override it.
func (s Service) Overridable(ctx context.Context, grant access.Grant, tenant, id string) (*record.Record, error) {
	task, err := s.getAs(ctx, grant, access.Resolving, tenant, id)
	if err == nil && !s.isOverridable(task) {
		return nil, s.Worded(ErrNotOverridable)
	}
	return task, err
}

func (s Service) isOverridable(task *record.Record) bool {
	return task.Result == engine.Rejected && slices.Contains(s.App.Overridable, task.Reason)
}

// mayBeOverridden is false of the answer to a first sending, which nobody could have seen.
func (s Service) mayBeOverridden(task *record.Record) bool {
	return !task.Created && task.State() == engine.Rejected && slices.Contains(s.App.Overridable, task.Reason)
}

// findOverride sets a task's Override. Its own record never changes, and would by itself say that nothing was done.
func (s Service) findOverride(ctx context.Context, grant access.Grant, task *record.Record) error {
	for last := task; s.mayBeOverridden(last); last = task.Override {
		override, err := s.lookUp(withoutTab(ctx), grant, last.Tenant, last.Id+ondisk.OverrideSuffix, resendGrace)
		if override == nil {
			return err
		}
		task.Override = override
	}
	return nil
}
