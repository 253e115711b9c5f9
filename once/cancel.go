package once

import (
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/front/service"
)

// Cancelled is the Reason of a task that has [Failed] because of [Server.Cancel].
const Cancelled = engine.ReasonCancelled

// Cancellation is one that the cell has stored.
type Cancellation struct {
	// Settled says that the task has changed nothing outside, and never will. Until then a call of
	// it is out or in doubt. It makes no other, and is cancelled if that one proves void.
	Settled bool
	// Unknown says that the id has no task. A door must not then say that none ever took effect, since a record may have expired.
	Unknown bool
	// These are from the first cancellation of the id. By is the name in its sender's grant.
	By, Why string
	At      time.Time
}

// Cancel stops the task with that id, or returns [ErrTooLate] if one of its calls has changed
// something, or it has succeeded. A task that has yet to arrive fails when it does, if that is
// within the retention. The record of one that has ended stays as it is.
//
// If a call is out, Cancel waits to hear how that ends. After wait it returns a Cancellation that is
// not Settled. To cancel again is always safe, and gives the answer as it then stands. The grant
// must be one that may submit or may resolve. The answer is for the task's override too, which is stopped with it.
//
// A door gives as particulars whatever its message says of [App.Particulars], with "" for the rest. If
// one differs from the task's, Cancel returns [ErrOtherTask]. If the cancellation came first, that task gets [ErrTaken].
func (s *Server[R]) Cancel(ctx context.Context, grant Grant, tenant, id, why string, wait time.Duration, particulars ...string) (*Cancellation, error) {
	stored, err := s.host.Service.Cancel(ctx, grant, tenant, id, why, wait, particulars...)
	return cancellationOf(stored), err
}

// A Withdrawal has the arguments of [Server.Cancel], and more.
type Withdrawal struct {
	Tenant, ID, Why string
	Particulars     []string
	// With either of these, an id that has no task is left free, and the answer is [ErrNotFound]. Holds says that
	// its sender may want the task later, and OnlyIfKnown that the task may have been submitted under another id.
	Holds, OnlyIfKnown bool
	// Dated may be zero. If it is past the retention, an id that has no task gets [ErrTooOld].
	Dated time.Time
	// ReadBy is as for [Plan.ReadBy].
	ReadBy uint32
	// KnownAs has up to [MaxParents] other names that [App.Parents] may give the ID. If that has a task with a parent
	// of its own, only those count that are in OnlyKnownAs too, since the two may share the rest.
	KnownAs, OnlyKnownAs []string
	// Numbers are as in [App.Numbers]. They count only if the ID has no task.
	Numbers []string
}

// Withdraw is [Server.Cancel] for a door that knows more.
func (s *Server[R]) Withdraw(ctx context.Context, grant Grant, w Withdrawal, wait time.Duration) (*Cancellation, error) {
	stored, err := s.host.Service.Withdraw(ctx, grant, service.Withdrawal(w), wait)
	return cancellationOf(stored), err
}

func cancellationOf(stored *service.Cancellation) *Cancellation {
	if stored == nil {
		return nil
	}
	return &Cancellation{Settled: stored.Settled, Unknown: stored.Unknown, By: stored.By, Why: stored.Why, At: stored.At}
}

// MayCancel is MaySubmit for Cancel.
func (s *Server[R]) MayCancel(grant Grant, tenant string) error {
	return s.host.Service.AllowCancel(grant, tenant)
}

func (p *program[R]) Particulars() []string {
	defer contain("Particulars", nil)
	if p.rules.App.Particulars == nil || p.Plan().Unknown {
		return nil
	}
	return p.rules.App.Particulars(p.lend())
}

func (r *rules[R]) Contradict(some, others []string) bool {
	defer contain("Contradict", nil)
	if r.App.Contradict == nil {
		return identity.Differ(some, others)
	}
	return r.App.Contradict(slices.Clone(some), slices.Clone(others))
}
