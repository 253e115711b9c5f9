package once

import (
	"context"
	"time"
)

// Waives reports whether the task is an override that must pass over the check which rejects for
// that reason. See [App.Overridable].
func (t *Task) Waives(reason string) bool { return t.task.Waives(reason) }

func (p *program[R]) Overridable() []string { return p.rules.App.Overridable }

// Override repeats a task that was rejected for one of [App.Overridable], and waits for the new task as
// [Server.Submit] does. Its id is the rejected task's and "~o". So a task has only one override, and to
// ask again is always safe. The grant must be one that may resolve.
//
// A new override may meet [ErrNotFound], [ErrNotOverridable], [ErrWasCancelled], or what a new request may.
func (s *Server[R]) Override(ctx context.Context, grant Grant, tenant, id, why string, wait time.Duration) (*Record[R], error) {
	return s.typed(s.host.Service.Override(ctx, grant, tenant, id, why, wait))
}
