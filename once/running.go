package once

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/front/service"
)

// Running is a task that [Server.Admit] has stored on a majority.
type Running[R any] struct {
	server *Server[R]
	task   *service.Running
}

// Admit is for a door that answers twice: once the task is stored, and once it has ended. It is [Server.Submit] with
// no wait. But for a task that this very call admits, it may return a Running in place of the record. That waits for
// the task until wait has passed or ctx ends, and costs far less than a second Submit.
func (s *Server[R]) Admit(ctx context.Context, grant Grant, tenant, id string, request R, wait time.Duration) (*Record[R], *Running[R], error) {
	stored, err := s.toSubmit(ctx, grant, tenant, id, request)
	if err != nil {
		return nil, nil, err
	}
	task, running, err := s.host.Service.Admit(ctx, grant, tenant, id, stored, wait)
	if running != nil {
		return nil, &Running[R]{s, running}, nil
	}
	record, err := s.typed(task, err)
	return record, nil, err
}

// Outcome returns what a Submit with that wait would have. Call it once.
func (r *Running[R]) Outcome(ctx context.Context) (*Record[R], error) {
	return r.server.typed(r.task.Outcome(ctx))
}

// Then calls f on a goroutine of its own once Outcome won't wait, unless the replica stops first. Call it at most once, before Outcome.
func (r *Running[R]) Then(f func()) { r.task.Then(f) }
