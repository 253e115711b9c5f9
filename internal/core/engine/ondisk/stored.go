// Package ondisk says how records, parked tasks, values and histories lie in the table and the archive.
package ondisk

import (
	"encoding/binary"
	"fmt"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

// A class is what the archive's index knows of a record.
type class = uint8

const (
	classDone class = iota
	classRejected
	classFailed
	classUnexplained
	// No client is shown these two. See overtaking.go, nameentry.go and leaveBehind.
	ClassOvertaking
	classLeftBehind

	// classCopied is added to the class of a record that is Copied.
	ClassCopied class = 1 << 3
)

func ClassOf(record *wire.Task) class {
	switch {
	case IsTaskless(record):
		return ClassOvertaking
	case record.Parked:
		return classLeftBehind
	}
	return ClassOfResult(record.Result)
}

func ClassOfResult(result string) class {
	switch result {
	case planning.Rejected:
		return classRejected
	case planning.Failed:
		return classFailed
	case planning.Unexplained:
		return classUnexplained
	}
	return classDone
}

// itemOf and decodeStored are all that know how a record is stored.
func ItemOf(record *wire.Task, subject string, encoded []byte) archive.Item {
	item := archive.Item{Group: record.Tenant, Name: record.Id, Subject: subject, Rank: RankOf(record.AdmittedMs), Class: ClassOf(record), Value: encoded}
	if record.Copied {
		item.Class |= ClassCopied
	}
	return item
}

func RankOf(admittedMS int64) uint64 { return uint64(max(0, admittedMS)) }

// decodeStored returns a record that points into the bytes, which must not be changed or appended to.
func Decode(encoded []byte) (*wire.Task, error) {
	record := &wire.Task{}
	if err := record.UnmarshalVTUnsafe(encoded); err != nil || encoded == nil {
		return record, fmt.Errorf("a record is missing or damaged: %v", err)
	}
	return record, nil
}

// parkedIDKey has the place of the parked task with that id.
func ParkedIDKey(tenant, id string) string { return "n" + tenant + "/" + id }

// stored is what the disk has under an id. The zero value is nothing.
type Stored struct {
	// encoded is a wire.Task.
	Encoded []byte
	// A parked task is queued at a place. Anything else has a slot and a class.
	Queued      bool
	Place, Slot uint64
	Class       class
	Copied      bool
	// lapsed is a copy that counts as gone. Nothing else is then set.
	Lapsed []byte
}

// unlessLapsed is told the engine's lapsedMS.
func (s Stored) UnlessLapsed(lapsedMS int64) Stored {
	if s.Copied && hasLapsed(s.Encoded, lapsedMS) {
		return Stored{Lapsed: s.Encoded}
	}
	return s
}

// record is nil for an overtaking cancellation.
func (s Stored) Record() []byte {
	if s.Class == ClassOvertaking {
		return nil
	}
	return s.Encoded
}

// current is record for clients. It overlooks a task that was left behind, which is still there if its
// tenant has come back and its true record has expired. It is told the first live place of the tenant's queue.
func (s Stored) Current(live uint64) []byte {
	if s.Class == classLeftBehind || s.Queued && s.Place < live {
		return nil
	}
	return s.Record()
}

// parkedPlace returns where the parked task with that id is.
func ParkedPlace(t *table.Table, tenant, id string) (place uint64, parked bool) {
	place, length := binary.Uvarint(t.Get(ParkedIDKey(tenant, id)))
	return place, length > 0
}

// isParkedAt is false if a move or a replay has brought a later state of the task at that place.
func IsParkedAt(t *table.Table, task *wire.Task, place uint64) bool {
	current, parked := ParkedPlace(t, task.Tenant, task.Id)
	return parked && current == place
}

// findStored is told whether the tenant has a queue of parked tasks, which most have not.
func Find(t *table.Table, records *archive.Reader, hasQueue bool, tenant, id string) Stored {
	if hasQueue {
		if place, parked := ParkedPlace(t, tenant, id); parked {
			return Stored{Encoded: t.Get(ParkedKey(tenant, place)), Queued: true, Place: place}
		}
	}
	return LatestRecord(records, tenant, id)
}

func LatestRecord(records *archive.Reader, tenant, id string) Stored {
	item, _ := records.Latest(tenant, id)
	return Stored{Encoded: item.Value, Slot: item.Slot, Class: item.Class &^ ClassCopied, Copied: item.Class&ClassCopied != 0}
}

// hasLapsed is told an encoded wire.Task, and the engine's lapsedMS.
func hasLapsed(encoded []byte, lapsedMS int64) bool {
	record, err := Decode(encoded) // Damage is left for whoever reads it.
	return err == nil && record.EndedMs != 0 && KeptFromMS(record) <= lapsedMS
}

func HoldsNoTask(c class) bool { return c == ClassOvertaking || c == classLeftBehind }
