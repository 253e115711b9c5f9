// Package expiry says which records are past their retention, without reading any of them.
//
// Records expire in the order of their slots. The cell's time moves only at a tick, so all that end
// between two ticks expire together, as a cohort. What must be remembered of them afterwards is summed
// up as they are filed.
package expiry

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

const cohortsPerBlock = 64

// Table stores the blocks of cohorts.
type Table interface {
	// Get returns nil for a key that is not there.
	Get(key string) []byte
	// Set deletes the key if the value is nil.
	Set(key string, value []byte)
}

// Record is what expiry needs to know of one.
type Record struct {
	Slot uint64
	// KeptFromMS is when its retention begins, and DateMS the date of its request.
	KeptFromMS, EndedMS, DateMS int64
	// CancelledDateMS stands for DateMS if the slot has only a cancellation or a name, so that the cell had to date it.
	CancelledDateMS int64
	// Foreign is its tenant if another cell admitted it, and otherwise empty.
	Foreign string
	// Keys are deleted from the table when it expires.
	Keys []string
	// Unexported counts this one slot, or is nil.
	Unexported *wire.Unexported
}

// A Queue has the cohorts that have yet to expire.
type Queue struct {
	table  Table
	newest *wire.Cohorts
	// oldest is what is left of the oldest stored block, once that has been read.
	oldest []*wire.Cohort
}

// NewQueue returns the queue that was saved in that state, and keeps the state up to date.
func NewQueue(table Table, state *wire.Cohorts) *Queue { return &Queue{table: table, newest: state} }

func blockKey(number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("C#"), number))
}

// Add takes the newest record.
func (q *Queue) Add(record Record) {
	cohort := q.cohortFor(record.KeptFromMS)
	cohort.LastSlot, cohort.EndedMs = record.Slot, max(cohort.EndedMs, record.EndedMS)
	cohort.Unexported = JoinUnexported(cohort.Unexported, record.Unexported, 1)
	cohort.CancelledDateMs = max(cohort.CancelledDateMs, record.CancelledDateMS)
	for _, key := range record.Keys {
		cohort.Keys = append(cohort.Keys, []byte(key))
	}
	if record.Foreign == "" {
		cohort.DateMs = max(cohort.DateMs, record.DateMS)
		return
	}
	for _, date := range cohort.Foreign {
		if date.Tenant == record.Foreign {
			date.DateMs = max(date.DateMs, record.DateMS)
			return
		}
	}
	cohort.Foreign = append(cohort.Foreign, &wire.TenantDate{Tenant: strings.Clone(record.Foreign), DateMs: record.DateMS})
}

// cohortFor puts a record that is older than the one before it, as a copy may be, in that one's cohort.
func (q *Queue) cohortFor(keptFromMS int64) *wire.Cohort {
	newest := q.newest
	if n := len(newest.List); n > 0 && keptFromMS <= newest.List[n-1].KeptFromMs {
		return newest.List[n-1]
	}
	if len(newest.List) == cohortsPerBlock {
		q.table.Set(blockKey(newest.StoredBlocks), wire.Marshal(&wire.Cohorts{List: newest.List}))
		newest.List = nil
		newest.StoredBlocks++
	}
	cohort := &wire.Cohort{KeptFromMs: keptFromMS}
	newest.List = append(newest.List, cohort)
	return cohort
}

// Take removes and returns the oldest cohort, unless it is kept from later than throughMS. It is told the
// last slot of the one that it returned before.
func (q *Queue) Take(expiredSlot uint64, throughMS int64) (*wire.Cohort, error) {
	newest := q.newest
	if newest.ExpiredBlocks == newest.StoredBlocks {
		return q.takeFrom(&newest.List, throughMS), nil
	}
	if len(q.oldest) == 0 {
		if err := q.readOldest(expiredSlot); err != nil {
			return nil, err
		}
	}
	cohort := q.takeFrom(&q.oldest, throughMS)
	if len(q.oldest) == 0 {
		q.table.Set(blockKey(newest.ExpiredBlocks), nil)
		newest.ExpiredBlocks++
	}
	return cohort, nil
}

func (q *Queue) readOldest(expiredSlot uint64) error {
	block := &wire.Cohorts{}
	err := block.UnmarshalVT(q.table.Get(blockKey(q.newest.ExpiredBlocks)))
	q.oldest = slices.DeleteFunc(block.List, func(cohort *wire.Cohort) bool { return cohort.LastSlot <= expiredSlot })
	if err != nil || len(q.oldest) == 0 {
		return fmt.Errorf("the dates of the records after slot %d are missing or damaged: %v", expiredSlot, err)
	}
	return nil
}

func (q *Queue) takeFrom(list *[]*wire.Cohort, throughMS int64) *wire.Cohort {
	if len(*list) == 0 || (*list)[0].KeptFromMs > throughMS {
		return nil
	}
	cohort := (*list)[0]
	*list = (*list)[1:]
	for _, key := range cohort.Keys {
		q.table.Set(string(key), nil)
	}
	return cohort
}
