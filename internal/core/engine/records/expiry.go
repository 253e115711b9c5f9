package records

import (
	"cmp"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/expiry"
	"larchfield.example/unidose/internal/core/wire"
)

// cohortsAtOnce bounds those that expire in one entry. Each tick makes at most one.
const cohortsAtOnce = 64

// awaitExpiry follows the filing of a record.
func (s *Store) awaitExpiry(slot uint64, record *wire.Task, plan *planning.Plan) {
	summary := ExpiryOf(s.cell, s.now.Settings(), slot, record, plan)
	summary.Unexported = unexportedOf(record)
	if datedHere := ondisk.IsTaskless(record) && summary.Foreign == ""; datedHere {
		summary.CancelledDateMS, summary.DateMS = summary.DateMS, 0
	}
	s.cohorts.Add(summary)
}

// ExpiryOf sums up a record that is filed in that slot of the named cell.
func ExpiryOf(cell string, settings *wire.Settings, slot uint64, record *wire.Task, plan *planning.Plan) expiry.Record {
	summary := expiry.Record{
		Slot: slot, EndedMS: record.EndedMs, DateMS: ondisk.DateMS(settings, record, plan), Keys: proof.HeardKeys(record),
		KeptFromMS: cmp.Or(ondisk.KeptFromMS(record), ondisk.OwedAtMS(record)), // See leaveBehind for one that has no end.
	}
	if record.Cell != cell {
		summary.Foreign = record.Tenant
	}
	return summary
}

func unexportedOf(record *wire.Task) *wire.Unexported {
	switch {
	case ondisk.HoldsNoTask(ondisk.ClassOf(record)):
		return &wire.Unexported{WithoutOwn: 1, WithoutAny: 1}
	case record.Copied:
		return &wire.Unexported{WithoutOwn: 1}
	}
	return nil
}

// Expire forgets the records that ended by that time. It reads none of them.
func (s *Store) Expire(throughMS int64) {
	for range cohortsAtOnce {
		cohort, err := s.cohorts.Take(s.table.Records.Expired(), throughMS)
		if err != nil {
			s.table.Fail(err)
		}
		if cohort == nil {
			return
		}
		*s.unexported = expiry.JoinUnexported(*s.unexported, cohort.Unexported, cohort.LastSlot-s.table.Records.Expired())
		s.table.Records.Expire(cohort.LastSlot)
		*s.goneMS = max(*s.goneMS, cohort.EndedMs)
		s.ages.Forget(cohort)
	}
}

// Unexported is of the expired slots. It is replaced, and never changed.
func (s *Store) Unexported() *wire.Unexported { return *s.unexported }

// ForgottenEndMS is the latest end of any record that has been forgotten.
func (s *Store) ForgottenEndMS() int64 { return *s.goneMS }

// GoneMS is the latest that a record can have ended and be gone, under this retention or an earlier one.
func (s *Store) GoneMS() int64 { return max(*s.goneMS, s.ages.ExpiredMS()) }

// PassOver follows a replay, which has brought back no record that is past its retention.
func (s *Store) PassOver() { *s.goneMS = s.GoneMS() }
