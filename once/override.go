package once

import (
	"context"
	"encoding/json"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

// Waives reports whether the task is an override that must pass over the check which rejects for
// that reason. See [App.Overridable].
func (t *Task) Waives(reason string) bool { return t.task.Waives(reason) }

// WaivesUpTo is Waives for a check that measures something, which may have grown since the person who overrode it
// last looked. It is false if they gave an up_to for that reason, and found is more.
func (t *Task) WaivesUpTo(reason string, found int64) bool { return t.task.WaivesUpTo(reason, found) }

// WaivedNote returns a note of the task whose rejection for that reason this one overrides, or nil. That is what the person was shown.
func (t *Task) WaivedNote(reason, name string) json.RawMessage {
	return noteIn(t.task.WaivedNotes(reason), name)
}

func (p *program[R]) Overridable() []string { return p.rules.App.Overridable }

// Override repeats a task that was rejected for one of [App.Overridable], and waits for the new task as
// [Server.Submit] does. Its id is the rejected task's and "~o". So a task has only one override, and to
// ask again is always safe. The grant must be one that may resolve.
//
// A new override may meet [ErrNotFound], [ErrNotOverridable], [ErrWasCancelled], or what a new request may.
func (s *Server[R]) Override(ctx context.Context, grant Grant, tenant, id, why string, wait time.Duration) (*Record[R], error) {
	return s.typed(s.host.Service.Override(ctx, grant, tenant, id, why, wait))
}

// ReviewOverride is for a route that tells a person what an override would do. The grant must be one that may resolve.
// It returns the rejected task's record, and a grant under the same name with which to read what the rules would.
// A task that was not rejected for one of [App.Overridable] gives [ErrNotOverridable].
func (s *Server[R]) ReviewOverride(ctx context.Context, grant Grant, tenant, id string) (*Record[R], Grant, error) {
	record, err := s.typed(s.host.Service.Overridable(ctx, grant, tenant, id))
	if err != nil {
		return nil, Grant{}, err
	}
	return record, grant.ToRead(tenant), nil
}

// SendersID returns the id under which a request was first sent, given that or the id of one of its overrides.
func SendersID(id string) string { return engine.SendersID(id) }
