package service

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A command about an old task makes every replica's engine read its record. So a notice goes through
// the log first, and the replicas get time to read it ahead, while other tasks go on.

// leastNotice is for a record that this replica has in its page cache, and the others may not.
const leastNotice = 10 * time.Millisecond

// giveNoticeIfStored comes before a command about the task with that id.
func (s Service) giveNoticeIfStored(ctx context.Context, grant access.Grant, tenant, id string, wait time.Duration) error {
	began := time.Now()
	if !s.mayBeStored(tenant, id) || !s.stored.HasRecord(tenant, id) {
		return nil
	}
	return s.giveNotice(ctx, grant, tenant, id, time.Since(began), wait)
}

// giveNotice is told how long this replica took to read the record. It leaves any refusal for the command to meet.
func (s Service) giveNotice(ctx context.Context, grant access.Grant, tenant, id string, took, wait time.Duration) error {
	notice := &wire.Command{Kind: &wire.Command_Notice{Notice: &wire.Notice{Tenant: tenant, Id: id}}}
	pause := min(leastNotice+took*3/2, max(wait, resendGrace))
	s.commandAs(ctx, grant, tenant, notice, 0) // It only saves time, so the command follows even if it is late.
	if !sleep.For(ctx, pause) {
		return ErrUnavailable
	}
	return nil
}
