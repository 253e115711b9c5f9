// Package view reads the stored state as it was at one moment, on any goroutine.
package view

import (
	"cmp"
	"iter"
	"math"
	"strings"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/acts"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/engine/trail"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// A View is the stored state as it was at one moment. It shares nothing that the
// engine will change, so a scan can read it on another goroutine while the engine
// goes on. It is for one goroutine at a time.
type View struct {
	Planner func(*wire.Task) *planning.Plan
	Table   table.Frozen

	Records, Entries *archive.Reader
	Histories        *shelf.Reader

	// These two are as in the engine.
	LapsedMS, ExpiredMS int64

	Acts  uint64
	Trail trail.Reader
	// parked has each tenant's queue.
	Parked map[string]parking.Places
	// forgottenMoves has each tenant's ForgottenMove.
	ForgottenMoves map[string]uint64
	// Follows is homes.Followers.
	Follows func(tenant, rest string) bool
	// unexported is of the expired slots. The engine replaces it, and never changes it.
	Unexported *wire.Unexported
}

// Err returns the first failure to read the disk. After one, nothing that the view
// said may be used.
func (v *View) Err() error { return cmp.Or(v.Table.Err(), v.Records.Err(), v.Entries.Err()) }

// Record returns a task that had ended, or was parked, as an encoded wire.Task, or nil.
func (v *View) Record(tenant, id string) []byte {
	return v.findStored(tenant, id).UnlessLapsed(v.LapsedMS).Record()
}

// LatestRecords returns up to limit of the tasks that ended last, newest first,
// each an encoded wire.Task.
func (v *View) LatestRecords(limit int) (records [][]byte) {
	for slot := v.Records.Last(); slot > v.Records.Expired() && len(records) < limit; slot-- {
		item, _ := v.Records.At(slot)
		records = append(records, item.Value)
	}
	return records
}

func (v *View) findStored(tenant, id string) ondisk.Stored {
	if _, hasQueue := v.Parked[tenant]; hasQueue {
		return ondisk.Find(v.Table.Indexed(), v.Records, true, tenant, id)
	}
	return ondisk.LatestRecord(v.Records, tenant, id)
}

// isSuperseded reports whether a record has lost its id to a later one, or to a parked task.
func (v *View) isSuperseded(item archive.Item) bool {
	return v.findStored(item.Group, item.Name).Slot != item.Slot
}

// isShown reports whether a record is the one that its id leads a client to.
func (v *View) isShown(item archive.Item) bool {
	return v.findStored(item.Group, item.Name).UnlessLapsed(v.LapsedMS).Slot == item.Slot
}

// decode sets Err if the record is damaged.
func (v *View) decode(encoded []byte) *wire.Task {
	record, err := ondisk.Decode(encoded)
	if err != nil {
		v.Table.Fail(err)
	}
	return record
}

// ActsAfter is the engine's, as of the view.
func (v *View) ActsAfter(after uint64) iter.Seq[[]byte] {
	return acts.After(v.Table.Get, after, v.Acts)
}

// A Reading is a stored value as one client should see it. A history may be long, or not in
// memory, so it is left for a View to read, where that holds up no task.
type Reading struct {
	// A plain value is in stored. For a history, entries says which count if a task up to position added them.
	Stored   []byte
	Entries  *shelf.Selection
	Position uint64
}

// Plain returns a plain value, which is empty if there is none.
func (r Reading) Plain() []byte { return r.Stored }

// Value returns a plain value, or the recent entries of a history. It is empty if there is none. The
// view may be later than the Read, so long as the tenant has not moved between them.
func (v *View) Value(r Reading) []byte { return r.ValueIn(v.Histories) }

func (r Reading) ValueIn(histories *shelf.Reader) []byte {
	if r.Entries == nil {
		return r.Stored
	}
	return histories.Read(*r.Entries, r.Position)
}

// RecordsAbout yields the subject's records, each an encoded wire.Task, with their slots.
func (v *View) RecordsAbout(tenant, subject string) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, item := range v.Records.Ranked(archive.Query{Group: tenant, Subject: subject, Limit: math.MaxInt}) {
			if !yield(item.Slot, item.Value) {
				return
			}
		}
	}
}

// EventsAbout is [trail.Reader.About].
func (v *View) EventsAbout(tenant, subject string, ids []string, after uint64) iter.Seq2[uint64, *wire.Event] {
	return v.Trail.About(tenant, subject, ids, after)
}

// LinkedKeys returns the other ids whose entries the reading shows.
func (r Reading) LinkedKeys() (keys []string) {
	if r.Entries != nil {
		for _, history := range r.Entries.Linked {
			keys = append(keys, history[strings.LastIndexByte(history, '/')+1:])
		}
	}
	return keys
}
