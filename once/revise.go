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
	if err := cmp.Or(s.AllowAny(grant, r.Roles, r.Tenant), CheckName("key", r.Key)); err != nil {
		return nil, err
	}
	change, err := encode(r.Change)
	if err != nil {
		return nil, &FieldError{Field: "body", Problem: "can't be stored in 32 KiB so that it is read back unchanged"}
	}
	return d.typed(s.Revise(ctx, grant, d.query(r.Query), change, r.Dated, r.Why))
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
