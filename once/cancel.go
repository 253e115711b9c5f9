package once

import (
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/front/service"
)

// Cancelled is the Reason of a task that has [Failed] because of [Server.Cancel].
const Cancelled = engine.ReasonCancelled

// Cancellation is one that the cell has stored.
type Cancellation struct {
	// Settled says that the task has changed nothing outside, and never will. Until then a call of
	// it is out or in doubt. It makes no other, and is cancelled if that one proves void.
	Settled bool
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
	return s.Withdraw(ctx, grant, Withdrawal{Tenant: tenant, ID: id, Why: why, Particulars: particulars}, wait)
}

// A Withdrawal has the arguments of [Server.Cancel], and more.
type Withdrawal struct {
	Tenant, ID, Why string
	// Aliases are to it what [App.Aliases] are to a request.
	Particulars, Aliases []string
	// Holds says that its sender may submit the request again under another id, which [App.CheckRenamed] then does
	// not refuse. If there is no task, nothing is stored, and the answer is [ErrNotFound].
	Holds bool
}

// Withdraw is [Server.Cancel]. If it has particulars, and its id has no task that they match, it also stops each task that
// they match whose id is among its aliases, or whose aliases have its id. The answer then speaks for all of those.
// If its id has such a task, it stops only those that took its place once it was held, or had ended with no effect and could not be overridden.
func (s *Server[R]) Withdraw(ctx context.Context, grant Grant, w Withdrawal, wait time.Duration) (*Cancellation, error) {
	stored, err := s.host.Service.Withdraw(ctx, grant, service.Withdrawal(w), wait)
	if err != nil {
		return nil, err
	}
	return &Cancellation{Settled: stored.Settled, By: stored.By, Why: stored.Why, At: stored.At}, nil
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
		return engine.Differ(some, others)
	}
	return r.App.Contradict(slices.Clone(some), slices.Clone(others))
}
