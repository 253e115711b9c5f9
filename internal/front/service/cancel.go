package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// Cancellation is one that the cell has stored.
type Cancellation struct {
	// Settled says that the task has changed nothing, and never will. Until then a call of it is out.
	Settled bool
	// Signature is that of the first cancellation of the id.
	record.Signature
	// redelivered has the id of its task, if a call that is out has been sent again under its key.
	redelivered []string
	// Unknown says that the id has no task. One that has expired may have taken effect.
	Unknown bool
}

// redeliveryWait is longer than a shim that has stopped keeps its epoch and may then hold a call, by default.
const redeliveryWait = 4 * time.Second

// AllowCancel lets those cancel who may submit, and those who may resolve.
func (s Service) AllowCancel(grant access.Grant, tenant string) error {
	return s.Allow(grant, cancellingRole(grant), tenant)
}

func cancellingRole(grant access.Grant) access.Role {
	if grant.Has(access.Resolving) {
		return access.Resolving
	}
	return access.Submitting
}

// Cancel stops the task with that id, even if it has yet to arrive, or returns ErrTooLate.
// If a call of the task is out, it waits to hear how that ends, for no longer than wait.
func (s Service) Cancel(ctx context.Context, grant access.Grant, tenant, id, why string, wait time.Duration, particulars ...string) (*Cancellation, error) {
	w := Withdrawal{Tenant: tenant, ID: id, Why: why, Particulars: particulars}
	if s.App.Namesakes == "" {
		return s.Withdraw(ctx, grant, w, wait)
	}
	// It has no change for a docket with that id, whose rules refuse it unless they have stopped every task already.
	stored, reading, err := s.withdraw(ctx, grant, w, &wire.Revise{Tenant: tenant, State: s.App.Namesakes, Key: id}, false, wait)
	if err != nil {
		return nil, err
	}
	if stored == nil { // The particulars contradict all but the docket.
		return nil, s.Worded(ErrOtherTask)
	}
	if err := s.awaitRedelivery(ctx, grant, tenant, reading.GetRedelivered()); err != nil {
		return nil, unlessUnauthorized(err)
	}
	stored.Settled = stored.Settled && !reading.GetBusy()
	return stored, nil
}

// A Withdrawal is all that a door can say of a cancellation.
type Withdrawal struct {
	Tenant, ID, Why      string
	Particulars          []string
	Holds, OnlyIfKnown   bool
	Dated                time.Time
	ReadBy               uint32
	KnownAs, OnlyKnownAs []string
	Numbers              []string
}

// Withdraw is Cancel for such a door. It looks at no docket.
func (s Service) Withdraw(ctx context.Context, grant access.Grant, w Withdrawal, wait time.Duration) (*Cancellation, error) {
	stored, _, err := s.withdraw(ctx, grant, w, nil, false, wait)
	return stored, err
}

// WithdrawEither is Withdraw and Revise as one command, for an id that may be a task's or a docket's. It returns nil for a part that was not meant.
func (s Service) WithdrawEither(ctx context.Context, grant access.Grant, w Withdrawal, c Change, docketFirst bool) (*Cancellation, *wire.DocketReading, error) {
	namesake, err := s.revisionOf(grant, c)
	if err != nil {
		return nil, nil, err
	}
	deadline := time.Now().Add(c.Wait)
	stored, reading, err := s.withdraw(ctx, grant, w, namesake, docketFirst, c.Wait)
	if errors.Is(err, ErrCannotTell) {
		err = &ConflictError{s.App.Say("a {task} has that id, and so has one of another {subject}'s " + c.Claim.State[len(docket.Mark):] + "; nothing was stopped, so name the {subject}")}
	}
	if err != nil || reading == nil {
		return stored, nil, err
	}
	if reading.Revision != nil || reading.Busy { // Otherwise there is nothing to show.
		reading, err = s.showChanged(ctx, grant, c.DocketQuery, reading, deadline)
	}
	return stored, reading, err
}

func (s Service) withdraw(ctx context.Context, grant access.Grant, w Withdrawal, namesake *wire.Revise, docketFirst bool, wait time.Duration) (*Cancellation, *wire.DocketReading, error) {
	if err := cmp.Or(s.AllowCancel(grant, w.Tenant), app.CheckName(s.idField, engine.SendersID(w.ID)), s.checkWhy(w.Why), s.checkParticulars(w.Particulars)); err != nil {
		return nil, nil, err
	}
	cancel := w.Command(grant)
	cancel.Namesake, cancel.DocketFirst = namesake, docketFirst
	deadline := time.Now().Add(wait)
	if err := s.giveNoticeIfStored(ctx, grant, w.Tenant, w.ID, wait); err != nil {
		return nil, nil, err
	}
	answer := s.commandAs(ctx, grant, w.Tenant, &wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}}, wait)
	withdrawn := &wire.Withdrawn{}
	if namesake != nil {
		if err := withdrawn.UnmarshalVT(answer.Record); err != nil {
			return nil, nil, err
		}
		if answer.Record = withdrawn.Task; withdrawn.Task == nil {
			return nil, withdrawn.Docket, s.refusal(answer)
		}
	}
	stored, err := s.cancellationIn(ctx, grant, answer)
	if err == nil && !stored.Settled {
		stored, err = s.awaitCall(ctx, grant, cancel, stored, deadline)
	}
	return stored, withdrawn.Docket, err
}

// Command returns the withdrawal as the holder of that grant sends it.
func (w Withdrawal) Command(grant access.Grant) *wire.Cancel {
	cancel := &wire.Cancel{
		Tenant: w.Tenant, Id: w.ID, By: grant.Name, Door: grant.Door, Why: w.Why,
		Particulars: w.Particulars, Holds: w.Holds, OnlyIfKnown: w.OnlyIfKnown, ReadBy: w.ReadBy, KnownAs: w.KnownAs, OnlyKnownAs: w.OnlyKnownAs, Numbers: w.Numbers,
	}
	if !w.Dated.IsZero() {
		cancel.DatedNs = max(1, int64(w.Dated.Sub(time.Unix(0, 0)))) // Sub saturates where UnixNano would wrap round.
	}
	return cancel
}

// unlessUnauthorized is for a token that ends once its cancellation may be stored. To refuse it would say that nothing was.
func unlessUnauthorized(err error) error {
	if errors.Is(err, access.ErrUnauthorized) {
		return ErrUnavailable
	}
	return err
}

// awaitCall waits to hear how a call that is out ends.
func (s Service) awaitCall(ctx context.Context, grant access.Grant, cancel *wire.Cancel, stored *Cancellation, deadline time.Time) (*Cancellation, error) {
	if err := s.awaitRedelivery(ctx, grant, cancel.Tenant, stored.redelivered); err != nil {
		return nil, unlessUnauthorized(err)
	}
	wait := time.Until(deadline)
	if wait <= 0 {
		return stored, nil
	}
	var receipt engine.Receipt
	if s.read(ctx, grant, cancel.Tenant, wait, func(e *engine.Engine, _ uint64) (settled bool) {
		receipt, settled = e.SettledCancel(cancel)
		return settled
	}) != nil {
		return stored, nil // Whatever has ended the wait, the cancellation is stored.
	}
	return s.cancellationIn(ctx, grant, replica.Answer{Refusal: receipt.Refusal, Record: receipt.Record})
}

// awaitRedelivery keeps the sender from being told that nothing more is sent, while a vote that can't be recalled waits at a shim.
func (s Service) awaitRedelivery(ctx context.Context, grant access.Grant, tenant string, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	return s.read(ctx, grant, tenant, redeliveryWait, func(e *engine.Engine, _ uint64) bool {
		return !slices.ContainsFunc(ids, func(id string) bool { return e.HasUnsentRedelivery(tenant, id) })
	})
}

func cancellationOf(task *wire.Task) *Cancellation {
	stored := &Cancellation{Settled: task.Result != "", Signature: *record.SignatureOf(task.Cancellation), Unknown: task.Request == nil}
	if docket.WasRedelivered(task) {
		stored.redelivered = []string{task.Id}
	}
	return stored
}

// maxParticularBytes bounds all of a cancellation's together, each with its length.
const maxParticularBytes = 16 << 10

func (s Service) checkParticulars(particulars []string) error {
	if all := strings.Join(particulars, " "); len(all) > maxParticularBytes || !utf8.ValidString(all) {
		return s.badField("particulars", "must be UTF-8, and may be 16 KiB long")
	}
	return nil
}

// commandAs takes its sender's share, so that many of them can't crowd out the tenant's resolutions.
func (s Service) commandAs(ctx context.Context, grant access.Grant, tenant string, command *wire.Command, wait time.Duration) replica.Answer {
	return hold(ctx, wait, func(wait time.Duration) replica.Answer {
		return s.Replica.Do(ctx, &replica.Request{Tenant: tenant, Reader: shareOf(grant), Command: command}, wait)
	})
}

func (s Service) cancellationIn(ctx context.Context, grant access.Grant, answer replica.Answer) (*Cancellation, error) {
	refusal := s.refusal(answer)
	if refusal != nil && !errors.Is(refusal, ErrTooLate) {
		return nil, refusal
	}
	task, err := record.Decode(s.App, answer.Record)
	switch {
	case err != nil:
		return nil, err
	case refusal == nil && task.Cancellation == nil:
		return nil, ErrUnavailable // The cell was restored during the wait.
	case refusal == nil:
		return cancellationOf(&task.Task), nil
	case !s.Replica.Trail().StoreListed(ctx, eventOf(grant, "late cancellation", task.Tenant, task.Subject(), task.Id)):
		return nil, ErrUnavailable // The refusal tells how the task went, as a read does.
	}
	return nil, refusal
}
