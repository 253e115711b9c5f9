// Package importer files the state of a disk that had no archive as the engine would. Only a migration uses it.
package importer

import (
	"fmt"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/records"
	"larchfield.example/unidose/internal/core/expiry"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// An Importer files the records, entries and parked tasks of a disk that had no archive. Only
// the rules know a record's subject and date, so a migration can't do that by itself.
type Importer struct {
	cell    string
	planOf  func(*wire.Task) *planning.Plan
	table   expiry.Table
	state   *wire.EngineState
	cohorts *expiry.Queue
	answers lastAnswers
}

// New takes the saved state, and the disk's keys.
func New(cell string, planOf func(*wire.Task) *planning.Plan, saved []byte, table expiry.Table) (*Importer, error) {
	state := &wire.EngineState{Cohorts: &wire.Cohorts{}, Eras: &wire.Eras{}}
	if err := state.UnmarshalVT(saved); err != nil {
		return nil, fmt.Errorf("decoding the engine: %w", err)
	}
	return &Importer{cell, planOf, table, state, expiry.NewQueue(table, state.Cohorts), lastAnswers{}}, nil
}

// An Imported record is ready for the archive.
type Imported struct {
	Item    archive.Item
	summary expiry.Record
	record  *wire.Task
}

// Record takes an encoded wire.Task, and points into it. Many goroutines may call it at once.
func (im *Importer) Record(slot uint64, encoded []byte) (Imported, error) {
	record, err := ondisk.Decode(encoded)
	if err != nil {
		return Imported{}, fmt.Errorf("slot %d: %w", slot, err)
	}
	plan := &planning.Plan{Unknown: true}
	if !ondisk.IsTaskless(record) {
		plan = im.planOf(record)
	}
	return Imported{ondisk.ItemOf(record, plan.Subject, encoded), records.ExpiryOf(im.cell, im.state.Settings, slot, record, plan), record}, nil
}

// Filed must be told of each record, in the order of their slots.
func (im *Importer) Filed(record Imported) {
	im.cohorts.Add(record.summary)
	im.answers.add(record.record)
}

// Entries returns the archive's items for a part of a history, an encoded wire.History. They point into it.
// The key is the tenant, the state's name and the claim's key, with slashes between.
func (im *Importer) Entries(key string, part []byte) ([]archive.Item, error) {
	return shelf.Import(im.state.Eras, key, part)
}

// IndexParked asks, of each parked task, whether its id leads to the key under which it is stored.
func (im *Importer) IndexParked(hasItsID func(tenant, id, key string) bool) error {
	for _, queue := range im.state.Parking.GetQueues() {
		for place := queue.Head; place < queue.Tail; place++ {
			key := ondisk.ParkedKey(queue.Tenant, place)
			task, err := ondisk.Decode(im.table.Get(key))
			if err != nil {
				return fmt.Errorf("a parked task: %w", err)
			}
			ondisk.IndexParked(im.table.Set, queue, place, task, im.planOf(task), hasItsID(task.Tenant, task.Id, key))
		}
	}
	return nil
}

// Saved returns the state that goes with all that was imported.
func (im *Importer) Saved() []byte {
	for _, task := range im.state.Tasks {
		im.answers.add(task)
	}
	for _, epoch := range im.state.Epochs {
		if epoch.Number > 0 {
			epoch.Whereabouts = im.answers.whereabouts(epoch.System)
		}
	}
	return wire.Marshal(im.state)
}
