package engine

import (
	"encoding/binary"
	"fmt"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// An id belongs to the first of these that has it: a task in flight, a parked task, and the newest record.
// So nothing is ever unfiled. A record is superseded by filing another, and expires before that one.

// A class is what the archive's index knows of a record.
type class = uint8

const (
	classDone class = iota
	classRejected
	classFailed
	classUnexplained
	// No client is shown these two. See overtaking.go, alias.go and leaveBehind.
	classOvertaking
	classLeftBehind

	// classCopied is added to the class of a record that is Copied.
	classCopied class = 1 << 3
)

func classOf(record *wire.Task) class {
	switch {
	case isTaskless(record):
		return classOvertaking
	case record.Parked:
		return classLeftBehind
	}
	return classOfResult(record.Result)
}

func classOfResult(result string) class {
	switch result {
	case Rejected:
		return classRejected
	case Failed:
		return classFailed
	case Unexplained:
		return classUnexplained
	}
	return classDone
}

// itemOf and decodeStored are all that know how a record is stored.
func itemOf(record *wire.Task, subject string, encoded []byte) archive.Item {
	item := archive.Item{Group: record.Tenant, Name: record.Id, Subject: subject, Rank: rankOf(record.AdmittedMs), Class: classOf(record), Value: encoded}
	if record.Copied {
		item.Class |= classCopied
	}
	return item
}

func rankOf(admittedMS int64) uint64 { return uint64(max(0, admittedMS)) }

// decodeStored returns a record that points into the bytes, which must not be changed or appended to.
func decodeStored(encoded []byte) (*wire.Task, error) {
	record := &wire.Task{}
	if err := record.UnmarshalVTUnsafe(encoded); err != nil || encoded == nil {
		return record, fmt.Errorf("a record is missing or damaged: %v", err)
	}
	return record, nil
}

// parkedIDKey has the place of the parked task with that id.
func parkedIDKey(tenant, id string) string { return "n" + tenant + "/" + id }

// stored is what the disk has under an id. The zero value is nothing.
type stored struct {
	// encoded is a wire.Task.
	encoded []byte
	// A parked task is queued at a place. Anything else has a slot and a class.
	queued      bool
	place, slot uint64
	class       class
	copied      bool
	// lapsed is a copy that counts as gone. Nothing else is then set.
	lapsed []byte
}

// unlessLapsed is told the engine's lapsedMS.
func (s stored) unlessLapsed(lapsedMS int64) stored {
	if s.copied && hasLapsed(s.encoded, lapsedMS) {
		return stored{lapsed: s.encoded}
	}
	return s
}

// record is nil for an overtaking cancellation.
func (s stored) record() []byte {
	if s.class == classOvertaking {
		return nil
	}
	return s.encoded
}

// current is record for clients. It overlooks a task that was left behind, which is still there if its
// tenant has come back and its true record has expired. It is told the first live place of the tenant's queue.
func (s stored) current(live uint64) []byte {
	if s.class == classLeftBehind || s.queued && s.place < live {
		return nil
	}
	return s.record()
}

// parkedPlace returns where the parked task with that id is.
func (t *table) parkedPlace(tenant, id string) (place uint64, parked bool) {
	place, length := binary.Uvarint(t.get(parkedIDKey(tenant, id)))
	return place, length > 0
}

// isParkedAt is false if a move or a replay has brought a later state of the task at that place.
func (t *table) isParkedAt(task *wire.Task, place uint64) bool {
	current, parked := t.parkedPlace(task.Tenant, task.Id)
	return parked && current == place
}

// findStored is told whether the tenant has a queue of parked tasks, which most have not.
func findStored(t *table, records *archive.Reader, hasQueue bool, tenant, id string) stored {
	if hasQueue {
		if place, parked := t.parkedPlace(tenant, id); parked {
			return stored{encoded: t.get(parkedKey(tenant, place)), queued: true, place: place}
		}
	}
	return latestRecord(records, tenant, id)
}

func latestRecord(records *archive.Reader, tenant, id string) stored {
	item, _ := records.Latest(tenant, id)
	return stored{encoded: item.Value, slot: item.Slot, class: item.Class &^ classCopied, copied: item.Class&classCopied != 0}
}

func (v *View) findStored(tenant, id string) stored {
	_, hasQueue := v.parked[tenant]
	if hasQueue {
		v.indexOpenWrites()
	}
	return findStored(&v.table, v.records, hasQueue, tenant, id)
}

// isSuperseded reports whether a record has lost its id to a later one, or to a parked task.
func (v *View) isSuperseded(item archive.Item) bool {
	return v.findStored(item.Group, item.Name).slot != item.Slot
}

// isShown reports whether a record is the one that its id leads a client to.
func (v *View) isShown(item archive.Item) bool {
	return v.findStored(item.Group, item.Name).unlessLapsed(v.lapsedMS).slot == item.Slot
}

// locate returns the task in flight with that key, or else what is stored under it.
func (e *Engine) locate(key taskKey) (running liveTask, at stored) {
	if running = e.named(key); running.exists() {
		return running, stored{}
	}
	tenant, id := key.tenant, key.id
	if at = findStored(e.table, &e.table.records.Reader, e.queueOf(tenant) != nil, tenant, id); at.copied {
		at = at.unlessLapsed(e.lapsedMS())
	}
	return liveTask{}, at
}

// storedRecord returns a task that has ended, is parked or was left behind, as an encoded wire.Task, or nil.
func (e *Engine) storedRecord(key taskKey) []byte {
	_, at := e.locate(key)
	return at.record()
}

// currentRecord is storedRecord for clients.
func (e *Engine) currentRecord(tenant string, key taskKey) []byte {
	_, at := e.locate(key)
	return e.currentRecordAt(tenant, at)
}

func (e *Engine) currentRecordAt(tenant string, at stored) []byte {
	return at.current(e.queueOf(tenant).GetLive())
}

// decodeRecord is decodeStored with the record's program. That is nil, and Err is set, if the record is damaged.
func (e *Engine) decodeRecord(encoded []byte) (*wire.Task, Program) {
	record, err := decodeStored(encoded)
	if err != nil {
		e.table.fail(err)
		return record, nil
	}
	return record, programOf(e.rules, record)
}

// decode sets Err if the record is damaged.
func (v *View) decode(encoded []byte) *wire.Task {
	record, err := decodeStored(encoded)
	if err != nil {
		v.table.fail(err)
	}
	return record
}
