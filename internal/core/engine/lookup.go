package engine

import (
	"strings"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/view"
)

// A Lookup is a client's read of one task. The engine finds one that is unfinished, and leaves a
// record to a View, where a wait for the disk holds up no task.
type Lookup struct {
	tenant, id string
	// unfinished has the encoded task under that id, or under one of its overrides', or nil for one that was left behind.
	unfinished map[string][]byte
	// NeedsView is false if the archive is sure to add nothing.
	NeedsView bool
	// AwaitsDate says that the task is in flight, and can't be shown yet.
	AwaitsDate bool
}

// BeginLookup reads no record.
func (e *Engine) BeginLookup(tenant, id string) Lookup {
	l := Lookup{tenant: tenant, id: id, unfinished: map[string][]byte{}}
	recordOrFirst(id, func(id string) []byte {
		if e.IsUndated(tenant, id) {
			l.unfinished[id], l.AwaitsDate = nil, true
		} else if e.IsRunning(tenant, id) || e.queues.IsParked(tenant, id) {
			l.unfinished[id] = e.ownRecord(tenant, id)
		} else if e.table.Records.MayHave(tenant, id) {
			l.NeedsView = true
		}
		return l.unfinished[id]
	})
	return l
}

// Record is that of the engine. If it needs a view, that must be of the moment at which it began.
func (l Lookup) Record(view *view.View) []byte {
	return recordOrFirst(l.id, func(id string) []byte {
		if task, known := l.unfinished[id]; known || !l.NeedsView {
			return task
		}
		return ondisk.LatestRecord(view.Records, l.tenant, id).UnlessLapsed(view.LapsedMS).Current(0)
	})
}

// Record returns the task as an encoded wire.Task, ended or not, or nil.
func (e *Engine) Record(tenant, id string) []byte {
	return recordOrFirst(id, func(id string) []byte { return e.ownRecord(tenant, id) })
}

func (e *Engine) ownRecord(tenant, id string) []byte {
	if record := e.RunningRecord(tenant, id); record != nil {
		return record
	}
	return e.currentRecord(tenant, taskKey{tenant, id})
}

// recordOrFirst returns what find has under the id. If that has expired and its override has not, it
// returns the record that the override carries.
func recordOrFirst(id string, find func(id string) []byte) []byte {
	if record := find(id); record != nil || strings.Count(id, ondisk.OverrideSuffix) >= ondisk.MaxOverrides {
		return record
	}
	encoded := recordOrFirst(id+ondisk.OverrideSuffix, find)
	if encoded == nil {
		return nil
	}
	override, _ := ondisk.Decode(encoded) // It has passed its checksum, or was just encoded.
	return override.Overriding.GetFirst()
}
