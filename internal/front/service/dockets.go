package service

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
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

// NamedBy is PathOf for the trail, which is also told of a fact and of a docket, whose key follows its table's name in the route.
func (s Service) NamedBy(route string, r interface{ PathValue(string) string }) (tenant, id string) {
	tenant, id = s.PathOf(r)
	if fact := r.PathValue(s.App.FactWord); fact != "" {
		id = fact + callid.FactSuffix
	}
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

// A Change is a client's revision of a docket. Its last three fields are those of a wire.Revise, and its reason may be empty.
type Change struct {
	DocketQuery
	Encoded      []byte
	Dated        time.Time
	Why, Subject string
	Particulars  []string
	Bars         bool
}

func (s Service) revisionOf(grant access.Grant, c Change) (*wire.Revise, error) {
	revise := &wire.Revise{
		Tenant: c.Tenant, State: c.Claim.State, Key: c.Claim.Key, Change: c.Encoded, By: grant.Name, Door: grant.Door, What: c.What, Why: c.Why,
		Subject: c.Subject, Particulars: c.Particulars, Bars: c.Bars,
	}
	if !c.Dated.IsZero() {
		revise.DatedNs = int64(c.Dated.Sub(time.Unix(0, 0))) // Sub saturates where UnixNano would wrap round.
	}
	if c.Why == "" {
		return revise, s.checkParticulars(c.Particulars)
	}
	return revise, cmp.Or(s.checkWhy(c.Why), s.checkParticulars(c.Particulars))
}

// Revise has the rules change a docket. The caller must have checked the grant.
func (s Service) Revise(ctx context.Context, grant access.Grant, c Change) (*wire.DocketReading, error) {
	revise, err := s.revisionOf(grant, c)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(c.Wait)
	answer := s.commandAs(ctx, grant, c.Tenant, &wire.Command{Kind: &wire.Command_Revise{Revise: revise}}, c.Wait)
	reading := &wire.DocketReading{}
	if err := cmp.Or(s.refusal(answer), reading.UnmarshalVT(answer.Record)); err != nil {
		return nil, err
	}
	return s.showChanged(ctx, grant, c.DocketQuery, reading, deadline)
}

// showChanged is given the reading in a change's receipt.
func (s Service) showChanged(ctx context.Context, grant access.Grant, q DocketQuery, reading *wire.DocketReading, deadline time.Time) (*wire.DocketReading, error) {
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
