// Package subjects keeps what clients say of a task's subject: which other ids it has, and before when its tasks are cut off.
//
// Each id has a docket, so it is stored, moved and expired as one. A change is written to the docket of every id that
// it bears on, and so a task reads only its own. A tenant that has never had one reads nothing.
//
// A change comes after every position that has been given, since no earlier place fits all answers. Say that a task waits, a later
// one is answered without a link, and then the link comes. If the first task took the link, it would come after the second.
package subjects

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// Table has a character that no application's has.
const Table = docket.Mark + "~subjects"

// Claim names a subject's docket.
func Claim(subject string) planning.Claim { return planning.Claim{State: Table, Key: subject} }

// A Store has a cell's subjects.
type Store struct {
	dockets docket.Store
	now     present.Cell
	// tenants is its part of the saved state, the TenantsWithSubjects.
	tenants *[]uint64
	homes   *homes.Homes
	fail    func(error)
	// Readers has the tasks that have a position, and have yet to let go.
	Readers Readers
}

// New returns the store that has that saved state.
func New(dockets docket.Store, state *wire.EngineState, h *homes.Homes, fail func(error)) *Store {
	return &Store{dockets: dockets, now: present.Of(state), tenants: &state.TenantsWithSubjects, homes: h, fail: fail}
}

// NoteWrite must be told of each docket that is revised or adopted.
func (s *Store) NoteWrite(tenant string, claim planning.Claim) {
	if i, known := s.placeOf(tenant); !known && claim.State == Table {
		*s.tenants = slices.Insert(*s.tenants, i, xxhash.Sum64String(tenant))
	}
}

func (s *Store) placeOf(tenant string) (int, bool) {
	return slices.BinarySearch(*s.tenants, xxhash.Sum64String(tenant))
}

func (s *Store) keyOf(tenant, id string) []byte {
	return ondisk.AppendStateKey(nil, tenant, Claim(id), s.homes.Tenancy(tenant).GetSecondSet())
}

// load returns nil if nothing has been said of the subject.
func (s *Store) load(tenant, id string) *wire.Subject {
	if len(*s.tenants) == 0 || id == "" {
		return nil
	}
	if _, hasAny := s.placeOf(tenant); !hasAny {
		return nil
	}
	terms := s.dockets.Terms(s.keyOf(tenant, id))
	if len(terms) == 0 {
		return nil
	}
	subject := &wire.Subject{}
	if err := subject.UnmarshalVT(terms); err != nil {
		s.fail(fmt.Errorf("decoding a subject: %w", err))
	}
	return subject
}

// Standing returns what a task of the subject goes by, or nil if that is nothing.
func (s *Store) Standing(tenant, id string) *wire.Subject {
	subject := s.load(tenant, id)
	if len(subject.GetLinked()) == 0 && subject.GetLatest() == nil {
		return nil
	}
	return &wire.Subject{Linked: subject.Linked, Latest: subject.Latest, Earlier: subject.Earlier}
}

// ChangedAfter returns the position after which the subject last changed, or 0 if that was before its tenant last moved.
func (s *Store) ChangedAfter(tenant, id string) uint64 {
	if _, hasAny := s.placeOf(tenant); !hasAny {
		return 0
	}
	if reading, _ := s.dockets.Read(tenant, s.keyOf(tenant, id)); reading.Revision.GetMoves() == s.homes.Moves(tenant) {
		return reading.Revision.GetPosition()
	}
	return 0
}

// IDs returns all of a subject's, with this one first.
func (s *Store) IDs(tenant, id string) []string {
	return append([]string{id}, s.load(tenant, id).GetLinked()...)
}
