package service

import (
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// In the log, the resend of an old task would make every replica's engine wait for its disk, and
// every other task with it. So the replica that is asked answers it by a read, where it can.

// Stored looks at the records on a replica's disk, from any goroutine. It may be out of date.
type Stored interface {
	// MayHaveRecord reads no disk. It is false only if there is none with that id.
	MayHaveRecord(tenant, id string) bool
	HasRecord(tenant, id string) bool
	// Observe is that of a Batcher.
	Observe(ctx context.Context, answer replica.Answer, started time.Time)
}

// resendGrace is how long the read may take, even for a client that won't wait for a task.
const resendGrace = 2 * time.Second

func (s Service) mayBeStored(tenant, id string) bool {
	return s.stored != nil && s.stored.MayHaveRecord(tenant, id)
}

// answerResend returns neither a record nor an error if the request must go through the log.
func (s Service) answerResend(ctx context.Context, grant access.Grant, tenant, id string, request []byte, wait time.Duration) (*record.Record, error) {
	began := time.Now()
	if !s.stored.HasRecord(tenant, id) {
		return nil, nil
	}
	took := time.Since(began)
	task, err := s.lookUp(withoutTab(ctx), grant, tenant, id, max(wait, resendGrace))
	if errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	if task == nil {
		return nil, nil
	}
	if !engine.IsPlainResend(s.App.Rules, &task.Task, senderOf(grant).Door, request) {
		return nil, s.giveNotice(ctx, grant, tenant, id, took, wait)
	}
	if err := s.completeResend(ctx, grant, task); err != nil {
		return nil, err
	}
	s.stored.Observe(ctx, replica.Answer{Request: replica.TasksRequest(runOf(grant, tenant, id, request)), Record: wire.Marshal(&task.Task)}, began)
	return task, nil
}

// resendEvents returns one for another token's resend, which shows the record as a read does.
func resendEvents(grant access.Grant, task *record.Record) []*wire.Event {
	if task.PlacedBy == grant.Name {
		return nil
	}
	return []*wire.Event{eventOf(grant, "resend", task.Tenant, task.Subject(), task.Id)}
}
