package service

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// ConflictError is the rules' refusal of a change to a docket. Nothing was changed.
type ConflictError struct{ Why string }

func (e *ConflictError) Error() string { return e.Why }

// A DocketQuery names a docket, and says how long to wait for the calls that are out, and for the facts that its tally lacks.
type DocketQuery struct {
	Tenant string
	Claim  engine.Claim
	// What is the trail's name for the request.
	What string
	Wait time.Duration
	// SoFar waits for no fact.
	SoFar bool
	// Judge says whether a reading's terms stop every task, and whom they are about. It may be called on any goroutine.
	Judge func(*wire.DocketReading) (stops bool, subject string)
}

func (q DocketQuery) awaitsFact(reading *wire.DocketReading) bool { return reading.Lagging && !q.SoFar }

// isUnsettled reports whether a task may yet act, though the terms forbid it, or whether a fact is awaited.
func (q DocketQuery) isUnsettled(reading *wire.DocketReading) bool {
	if q.awaitsFact(reading) {
		return true
	}
	if !reading.Busy {
		return false
	}
	stops, _ := q.Judge(reading)
	return stops
}

// NamedBy is PathOf for the trail, which is also told of a docket: its key follows its table's name in the route.
func (s Service) NamedBy(route string, r interface{ PathValue(string) string }) (tenant, id string) {
	tenant, id = s.PathOf(r)
	for _, table := range s.App.Dockets {
		if _, rest, found := strings.Cut(route, "/"+table+"/{"); found {
			wildcard, _, _ := strings.Cut(rest, "}")
			id = docket.TrailID(engine.Claim{State: docket.Mark + table, Key: r.PathValue(wildcard)})
		}
	}
	return tenant, id
}

// AllowAny is Allow for a request that any of the roles may make.
func (s Service) AllowAny(grant access.Grant, roles []access.Role, tenant string) error {
	if i := slices.IndexFunc(roles, grant.Has); i >= 0 {
		return s.Allow(grant, roles[i], tenant)
	}
	return cmp.Or(app.CheckName(s.App.Words.Tenant, tenant), ErrForbidden)
}

// Revise has the rules change a docket. The caller must have checked the grant. The reason may be empty.
func (s Service) Revise(ctx context.Context, grant access.Grant, q DocketQuery, change []byte, dated time.Time, why string) (*wire.DocketReading, error) {
	if why != "" {
		if err := s.checkWhy(why); err != nil {
			return nil, err
		}
	}
	revise := &wire.Revise{Tenant: q.Tenant, State: q.Claim.State, Key: q.Claim.Key, Change: change, By: grant.Name, Door: grant.Door, What: q.What, Why: why}
	if !dated.IsZero() {
		revise.DatedNs = int64(dated.Sub(time.Unix(0, 0))) // Sub saturates where UnixNano would wrap round.
	}
	deadline := time.Now().Add(q.Wait)
	answer := s.commandAs(ctx, grant, q.Tenant, &wire.Command{Kind: &wire.Command_Revise{Revise: revise}}, q.Wait)
	if answer.Refusal == engine.Conflicts && !answer.Unavailable {
		return nil, &ConflictError{answer.Why}
	}
	reading := &wire.DocketReading{}
	if err := cmp.Or(s.refusal(answer), reading.UnmarshalVT(answer.Record)); err != nil {
		return nil, err
	}
	if !reading.Revised { // The engine has told the trail nothing, and the sender is shown the docket.
		if err := s.noteDocket(ctx, grant, q, reading); err != nil {
			return nil, err
		}
	}
	if err := s.awaitRedelivery(ctx, grant, q.Tenant, reading.Redelivered); err != nil {
		return nil, unlessUnauthorized(err)
	}
	return s.awaitStop(ctx, grant, q, reading, deadline), nil
}

// ReadDocket returns one, which has no terms and no tally if there is none. A fact counts from its first answer, so the read waits for those.
func (s Service) ReadDocket(ctx context.Context, grant access.Grant, q DocketQuery) (reading *wire.DocketReading, _ error) {
	if err := s.Allow(grant, access.Reading, q.Tenant); err != nil {
		return nil, err
	}
	if err := s.read(ctx, grant, q.Tenant, cmp.Or(q.Wait, DefaultWait), func(e *engine.Engine, _ uint64) bool {
		reading = e.ReadDocket(q.Tenant, q.Claim)
		return !q.awaitsFact(reading)
	}); err != nil {
		return nil, err
	}
	if err := s.noteDocket(ctx, grant, q, reading); err != nil {
		return nil, err
	}
	return reading, nil
}

func (s Service) noteDocket(ctx context.Context, grant access.Grant, q DocketQuery, reading *wire.DocketReading) error {
	_, subject := q.Judge(reading)
	return s.noteRead(ctx, eventOf(grant, q.What, q.Tenant, subject, docket.TrailID(q.Claim)))
}

// awaitStop returns a later reading that is settled, or else the first, which is true whatever has ended the wait.
func (s Service) awaitStop(ctx context.Context, grant access.Grant, q DocketQuery, first *wire.DocketReading, deadline time.Time) *wire.DocketReading {
	wait := time.Until(deadline)
	if wait <= 0 || !q.isUnsettled(first) {
		return first
	}
	var later *wire.DocketReading
	if s.read(ctx, grant, q.Tenant, wait, func(e *engine.Engine, _ uint64) bool {
		later = e.ReadDocket(q.Tenant, q.Claim)
		return !q.isUnsettled(later)
	}) != nil {
		return first
	}
	later.Revised = first.Revised && later.Revision.GetNumber() == first.Revision.GetNumber()
	return later
}
