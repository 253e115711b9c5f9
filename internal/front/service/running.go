package service

import (
	"context"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/setup/access"
)

// Running is a task that Admit has admitted. No goroutine waits for it.
type Running struct {
	service Service
	grant   access.Grant
	began   time.Time
	sequel  replica.Sequel

	mu     sync.Mutex
	answer *replica.Answer
	then   func()
}

// Admit is Submit with no wait. But if it admits the task, it may return a Running in place of the
// record, which waits that long for the task's end. So the request passes through the log only once.
func (s Service) Admit(ctx context.Context, grant access.Grant, tenant, id string, request []byte, wait time.Duration) (*record.Record, *Running, error) {
	if err := s.allowSubmission(grant, tenant, id); err != nil {
		return nil, nil, err
	}
	r := &Running{service: s, grant: grant, began: time.Now()}
	r.sequel = replica.Sequel{Wait: wait, Ended: r.end}
	task, answer, err := s.submit(ctx, grant, tenant, id, request, 0, &r.sequel)
	switch {
	case task != nil || err != nil:
	case answer.Interim && !answer.Unavailable && answer.Refusal == engine.Accepted:
		return nil, r, nil
	default:
		task, err = s.outcome(ctx, grant, answer)
	}
	return task, nil, err
}

func (r *Running) end(answer replica.Answer) {
	r.mu.Lock()
	r.answer = &answer
	then := r.then
	r.mu.Unlock()
	if then != nil {
		go then()
	}
}

// Then calls f on a goroutine of its own, once Outcome won't wait. It may be called once, and before Outcome.
func (r *Running) Then(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.then = f; r.answer != nil {
		go f()
	}
}

// Outcome returns what a Submit with Admit's wait would have. It may be called once.
func (r *Running) Outcome(ctx context.Context) (*record.Record, error) {
	r.mu.Lock()
	answer := r.answer
	r.mu.Unlock()
	if answer == nil {
		ended := make(chan struct{})
		r.Then(func() { close(ended) })
		select {
		case <-ended:
			answer = r.answer
		case <-ctx.Done():
			return nil, r.service.Worded(ErrUnavailable)
		}
	}
	if r.service.stored != nil {
		r.service.stored.Observe(ctx, *answer, r.began)
	}
	return r.service.outcome(ctx, r.grant, *answer)
}
