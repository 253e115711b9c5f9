package service

import (
	"cmp"
	"context"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// Reading is a stored value, and where in its tenant's serial order it was read.
type Reading struct {
	Cell            string
	Position, Moves uint64
	// Value is empty if there is none. That of a history is its recent entries.
	Value []byte
}

// A Query is a once.Query, which explains it.
type Query struct {
	Tenant, Key string
	What        string
	Wait        time.Duration
	SoFar       bool
	Less        time.Duration
}

// Read returns a stored value. The trail shows it as a read whose subject is the key, and as one of each id that is linked to that.
func (s Service) Read(ctx context.Context, grant access.Grant, claim engine.Claim, q Query) (found Reading, err error) {
	tenant, what := q.Tenant, cmp.Or(q.What, claim.State)
	if err := s.Allow(grant, access.Reading, tenant); err != nil {
		return found, err
	}
	var reading engine.Reading
	err = s.read(ctx, grant, tenant, q.Wait, func(e *engine.Engine, position uint64) (ready bool) {
		if q.SoFar {
			reading, ready = e.ReadSoFar(tenant, claim, position), true
		} else {
			reading, ready = e.Read(tenant, claim, position)
		}
		found = Reading{Cell: e.Cell(), Position: reading.Position, Moves: e.Moves(tenant)}
		return ready
	})
	if found.Value = reading.Plain(); err == nil && claim.History {
		reading.Entries.SinceMS += max(0, q.Less.Milliseconds())
		found.Value, err = s.fetchHistory(ctx, grant, tenant, reading, found.Moves)
	}
	if err == nil {
		var linked []*wire.Event
		for _, key := range reading.LinkedKeys() {
			linked = append(linked, eventOf(grant, what, tenant, key, ""))
		}
		err = s.noteRead(ctx, eventOf(grant, what, tenant, claim.Key[:min(len(claim.Key), app.MaxNameLength)], ""), linked...)
	}
	if err != nil {
		return Reading{}, err
	}
	return found, nil
}

// historyInflation is because a history's entries are packed far tighter than records are.
const historyInflation = 3

// fetchHistory is told the tenant's count of moves when the read was ready.
func (s Service) fetchHistory(ctx context.Context, grant access.Grant, tenant string, reading engine.Reading, moves uint64) (entries []byte, err error) {
	moved := false
	err = s.fetch(ctx, grant, tenant, func(e *engine.Engine) { moved = e.Arrived(tenant) > moves }, func(view *engine.View) (int, error) {
		if entries = view.Value(reading); moved {
			return 0, ErrUnavailable
		}
		return historyInflation * len(entries), nil
	})
	return entries, err
}

// RecordsOf returns the records of the tasks that added a history's entries, or nil for one
// that has none. It must follow the Read that showed them, which has checked the grant and
// told the trail.
func (s Service) RecordsOf(ctx context.Context, grant access.Grant, tenant string, ids []string) ([]*record.Record, error) {
	encoded, records := make([][]byte, len(ids)), make([]*record.Record, len(ids))
	running := func(e *engine.Engine) {
		for i, id := range ids {
			encoded[i] = e.RunningRecord(tenant, id)
		}
	}
	err := s.scan(ctx, grant, tenant, running, func(view *engine.View) (_ int, err error) {
		for i, id := range ids {
			if encoded[i] == nil {
				encoded[i] = view.Record(tenant, id)
			}
			if encoded[i] == nil {
				continue
			}
			if records[i], err = record.Decode(s.App, encoded[i]); err != nil {
				return 0, err
			}
		}
		return sizeOf(encoded), nil
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}
