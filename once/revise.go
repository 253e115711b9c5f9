package once

import (
	"cmp"
	"context"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// This file is a Docket as doors see it.

// A Role is one that a [Grant] may have. See [Words].
type Role = access.Role

// Submitter may submit tasks, and Resolver may settle calls in doubt.
const Submitter, Resolver = access.Submitting, access.Resolving

// ConflictError is the refusal of a change by [DocketRules.Merge]. The JSON door answers it with 422.
type ConflictError = service.ConflictError

// A Revision is a client's change to a docket.
type Revision[T any] struct {
	// Query names the docket. Its Wait is for the calls that are out, and unless SoFar for the facts that the tally lacks.
	Query
	Change *T
	// Roles are those that may make it.
	Roles []Role
	// Dated is when its sender says that it was made. If that is too far ahead, it gets [ErrTooNew].
	// Without a date, nobody can hold it against [Filed.RestoredAt].
	Dated time.Time
	// Why goes into the trail, and into the records of the tasks that it cancels. It may be empty.
	Why string

	// The rest is for a docket that has [DocketRules.Match]. Subject is whom the change is about, if it says.
	// Merge is given the links of that subject while the docket has none.
	Subject string
	// Particulars, unless empty, are those of a message that may be a task's instead. If the task with the docket's
	// key fits them, a change that leaves the docket with no subject gets [ErrTaken].
	Particulars []string
	// Bars says that the docket takes the place of that task. The change that gives the docket its subject then gets
	// ErrTaken too, and a task that fits and comes later is cancelled. No other task is.
	Bars bool
}

// A DocketReading is a docket as a client may see it. It respects real time.
type DocketReading[T, U any] struct {
	Filed[T]
	Tallied[U]
	// Found is false if it has neither terms nor a tally.
	Found bool
	// Unsettled says that the terms are [Standing.Stopped], and that a call of an earlier task is still out or in doubt.
	// Otherwise no task acts under terms that are.
	Unsettled bool
	// Lagging says that a fact has been admitted which the tally may still lack.
	Lagging bool
	// Revision counts the changes that have altered the terms. The last came after the task with
	// that count of Moves and that Position, and before the next.
	Revision, Moves, Position uint64
	// Revised says that the request which this answers made that last change.
	Revised bool
}

// MayRevise returns the error that Revise would give that grant, for a door that has yet to read the change.
func (s *Server[R]) MayRevise(grant Grant, tenant string, roles ...Role) error {
	return s.host.Service.AllowAny(grant, roles, tenant)
}

// Revise merges a change into a docket's terms, and returns the docket once that is committed. If it is Unsettled,
// Revise waits for the calls that are out. After [ErrOverloaded] or [ErrUnavailable] the change may or may not have been made.
func (d *Docket[T, U]) Revise(ctx context.Context, server AnyServer, grant Grant, r Revision[T]) (*DocketReading[T, U], error) {
	s := server.replica().Service
	change, err := d.changeOf(s, grant, r)
	if err != nil {
		return nil, err
	}
	return d.typed(s.Revise(ctx, grant, change))
}

func (d *Docket[T, U]) changeOf(s service.Service, grant Grant, r Revision[T]) (change service.Change, err error) {
	if err := cmp.Or(s.AllowAny(grant, r.Roles, r.Tenant), CheckName("key", r.Key)); err != nil {
		return change, err
	}
	change = service.Change{DocketQuery: d.query(r.Query), Dated: r.Dated, Why: r.Why, Subject: r.Subject, Particulars: r.Particulars, Bars: r.Bars}
	if change.Encoded, err = encode(r.Change); err != nil {
		return change, &FieldError{Field: "body", Problem: "can't be stored in 32 KiB so that it is read back unchanged"}
	}
	return change, nil
}

// Withdraw is [Server.Withdraw] for an id that may be the key of one of these dockets, which needs [DocketRules.Match].
// In one step it finds what the message means, and cancels the task, makes the revision, or both. It returns nil for a part that
// was not meant. If neither has come it does both, since either may follow. A refusal changes nothing, but for [ErrTooLate].
//
// A task that fits comes first, unless docketFirst is set. Then a sure match wins. Otherwise both are
// meant if they have one subject, and if they have two the message gets a [*ConflictError].
func (d *Docket[T, U]) Withdraw(ctx context.Context, server AnyServer, grant Grant, w Withdrawal, r Revision[T], docketFirst bool) (*Cancellation, *DocketReading[T, U], error) {
	s := server.replica().Service
	change, err := d.changeOf(s, grant, r)
	if err != nil {
		return nil, nil, err
	}
	stored, reading, err := s.WithdrawEither(ctx, grant, service.Withdrawal(w), change, docketFirst)
	if err != nil || reading == nil {
		return cancellationOf(stored), nil, err
	}
	shown, err := d.typed(reading, nil)
	return cancellationOf(stored), shown, err
}

// Read returns a docket. Unless SoFar, it waits for the facts that claim it. The tally lacks what a call that is out will add.
func (d *Docket[T, U]) Read(ctx context.Context, server AnyServer, grant Grant, q Query) (*DocketReading[T, U], error) {
	if err := CheckName("key", q.Key); err != nil {
		return nil, err
	}
	return d.typed(server.replica().Service.ReadDocket(ctx, grant, d.query(q)))
}

func (d *Docket[T, U]) query(q Query) service.DocketQuery {
	return service.DocketQuery{Tenant: q.Tenant, Claim: d.claimOf(q.Key), What: cmp.Or(q.What, d.state[1:]), Wait: q.Wait, SoFar: q.SoFar, Judge: d.judge}
}

// judge takes terms that it can't judge for stopped, which makes no promise while a call is out.
func (d *Docket[T, U]) judge(reading *wire.DocketReading) (stops bool, subject string) {
	defer contain("Judge", nil)
	stops = true
	if filed, err := filedIn[T](reading); err == nil {
		standing := d.rules.Judge(filed)
		stops, subject = standing.Stopped, standing.Subject
	}
	return stops, subject
}

func (d *Docket[T, U]) typed(reading *wire.DocketReading, err error) (*DocketReading[T, U], error) {
	if err != nil {
		return nil, err
	}
	filed, err := filedIn[T](reading)
	tallied, tallyErr := talliedIn[U](reading)
	if err := cmp.Or(err, tallyErr); err != nil {
		return nil, err
	}
	stops, _ := d.judge(reading)
	revision := reading.Revision
	return &DocketReading[T, U]{
		Filed: filed, Tallied: tallied, Found: len(reading.Terms)+len(reading.Tally)+len(reading.AmendedMs) > 0, Unsettled: stops && reading.Busy,
		Revision: revision.GetNumber(), Moves: revision.GetMoves(), Position: revision.GetPosition(), Revised: reading.Revised, Lagging: reading.Lagging,
	}, nil
}
