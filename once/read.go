package once

import (
	"context"
	"net/http"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/front/service"
)

// Query names a stored value that a client wants to read.
type Query struct {
	Tenant, Key string
	// What is the trail's name for this kind of read. The default is the table's name. The
	// trail takes the key for the read's subject.
	What string
	// Wait is how long the tasks ahead may take. After that the read is [ErrUnavailable].
	// Use [DefaultWait], or [PreferredWait].
	Wait time.Duration
	// SoFar reads what tasks have committed so far, and does not wait for those ahead. The
	// Reading may then lack what an unfinished task up to its Position has yet to do.
	SoFar bool
	// Less shortens the window of a History.
	Less time.Duration
}

// Reading is a stored value as a client may see it. It respects real time: it shows what
// every task up to the Position in the Cell did to the value, and those include all that
// were admitted before the read began. A State's value may show later tasks too.
type Reading[V any] struct {
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	// Moves counts the tenant's moves between cells so far.
	Moves uint64 `json:"moves,omitempty"`
	Value V      `json:"value"`
}

// AnyServer is a [Server] of any type.
type AnyServer interface{ replica() *host.Host }

func (s *Server[R]) replica() *host.Host { return s.host }

// Read returns the key's value, which is V's zero value if it has none.
func (s *State[V]) Read(ctx context.Context, server AnyServer, grant Grant, q Query) (Reading[V], error) {
	found, err := read(ctx, server, grant, s.claimOf(q.Key), q)
	reading := Reading[V]{Cell: found.Cell, Position: found.Position, Moves: found.Moves}
	if err == nil && len(found.Value) > 0 {
		err = decodeWhole(found.Value, &reading.Value)
	}
	return reading, err
}

// Read returns the key's entries from the last window, in the order of their tasks.
func (h *History[E]) Read(ctx context.Context, server AnyServer, grant Grant, q Query) (Reading[[]Entry[E]], error) {
	found, err := read(ctx, server, grant, h.claimOf(q.Key, ""), q)
	reading := Reading[[]Entry[E]]{Cell: found.Cell, Position: found.Position, Moves: found.Moves, Value: []Entry[E]{}}
	if err == nil && len(found.Value) > 0 {
		reading.Value, err = appendEntries[E](nil, found.Value)
	}
	return reading, err
}

func read(ctx context.Context, server AnyServer, grant Grant, claim engine.Claim, q Query) (service.Reading, error) {
	return server.replica().Service.Read(ctx, grant, claim, service.Query(q))
}

// RecordsIn is [History.Read], and also returns the record under each entry's id. An entry that an
// incident added is one that no record shows: the record under its id may say otherwise, or be nil.
func RecordsIn[R, E any](ctx context.Context, server *Server[R], grant Grant, history *History[E], q Query) ([]Entry[E], []*Record[R], error) {
	reading, err := history.Read(ctx, server, grant, q)
	if err != nil || len(reading.Value) == 0 {
		return nil, nil, err
	}
	ids := make([]string, len(reading.Value))
	for i, entry := range reading.Value {
		ids[i] = entry.ID
	}
	kept, err := server.host.Service.RecordsOf(ctx, grant, q.Tenant, ids)
	records := make([]*Record[R], len(kept))
	for i := 0; i < len(kept) && err == nil; i++ {
		if kept[i] != nil {
			records[i], err = server.typed(kept[i], nil)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return reading.Value, records, nil
}

// AnyTable is a [State] or a [History] of any type.
type AnyTable interface {
	tableName() string
	readAny(ctx context.Context, server AnyServer, grant Grant, q Query) (any, error)
}

func (s *State[V]) tableName() string { return s.name }

func (s *State[V]) readAny(ctx context.Context, server AnyServer, grant Grant, q Query) (any, error) {
	return s.Read(ctx, server, grant, q)
}

func (h *History[E]) tableName() string { return h.name }

func (h *History[E]) readAny(ctx context.Context, server AnyServer, grant Grant, q Query) (any, error) {
	return h.Read(ctx, server, grant, q)
}

func (s *Server[R]) expose(table AnyTable) {
	definition := s.host.Service.App
	route := definition.Say("GET /v1/{tenant}s/{{tenant}}/state/" + table.tableName() + "/{key}")
	s.Route(route, func(r *http.Request, grant Grant) (any, error) {
		q := Query{Tenant: r.PathValue(definition.Words.Tenant), Key: r.PathValue("key"), Wait: PreferredWait(r)}
		return table.readAny(r.Context(), s, grant, q)
	})
}
