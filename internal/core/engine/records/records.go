// Package records files the records of tasks in slots, finds the one that has an id, and forgets them in order.
package records

import (
	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/expiry"
	"larchfield.example/unidose/internal/core/wire"
)

// A Store alone adds to the table's records, and expires them.
type Store struct {
	cell   string
	now    present.Cell
	table  *table.Table
	ages   *ages.Ages
	queues *parking.Queues

	// These are its part of the saved state, and mean what they do there.
	cohorts    *expiry.Queue
	goneMS     *int64
	unexported **wire.Unexported
	slotLeaps  *[]*wire.SlotLeap
}

// New keeps only its own part of the state, which must have its Cohorts.
func New(cell string, s *wire.EngineState, t *table.Table, a *ages.Ages, queues *parking.Queues) Store {
	return Store{
		cell: cell, now: present.Of(s), table: t, ages: a, queues: queues,
		cohorts: expiry.NewQueue(t, s.Cohorts), goneMS: &s.GoneMs, unexported: &s.Unexported, slotLeaps: &s.SlotLeaps,
	}
}

// File puts a record in the next slot, where it takes its id from whatever had that. It returns its own copy of the bytes.
func (s *Store) File(record *wire.Task, plan *planning.Plan, encoded []byte) []byte {
	slot := s.table.Records.Append(ondisk.ItemOf(record, plan.Subject, encoded))
	filed := s.table.Records.Newest()
	s.awaitExpiry(slot, record, plan)
	s.queues.FreeParkedID(record.Tenant, record.Id)
	return filed
}

// Find returns what is stored under an id: a parked task, or else the newest record.
func (s *Store) Find(tenant, id string) ondisk.Stored {
	at := ondisk.Find(s.table, &s.table.Records.Reader, s.queues.Of(tenant) != nil, tenant, id)
	if at.Copied {
		at = at.UnlessLapsed(s.ages.LapsedMS())
	}
	return at
}

// Current returns that as an encoded wire.Task, or nil if clients are not to be shown it.
func (s *Store) Current(tenant string, at ondisk.Stored) []byte {
	return at.Current(s.queues.Of(tenant).GetLive())
}
