package engine

import "strings"

// A Lookup is a client's read of one task. The engine finds what it has in memory, and leaves the
// rest to a View, where a wait for the disk holds up no task.
type Lookup struct {
	tenant, id string
	// running is the encoded task in flight with runningID, which is that id or one of its overrides'.
	runningID string
	running   []byte
	// NeedsView is false if the disk is sure to add nothing.
	NeedsView bool
}

// BeginLookup reads no disk.
func (e *Engine) BeginLookup(tenant, id string) Lookup {
	l := Lookup{tenant: tenant, id: id}
	recordOrFirst(id, func(id string) []byte {
		if l.runningID, l.running = id, e.RunningRecord(tenant, id); l.running == nil {
			l.NeedsView = l.NeedsView || e.queueOf(tenant) != nil || e.table.records.MayHave(tenant, id)
		}
		return l.running
	})
	return l
}

// Record is that of the engine. It takes a view of the moment at which the lookup began, if it needs one.
func (l Lookup) Record(view *View) []byte {
	return recordOrFirst(l.id, func(id string) []byte {
		switch {
		case id == l.runningID && l.running != nil:
			return l.running
		case l.NeedsView:
			return view.findStored(l.tenant, id).current(view.parked[l.tenant].live)
		}
		return nil
	})
}

// Record returns the task as an encoded wire.Task, ended or not, or nil.
func (e *Engine) Record(tenant, id string) []byte {
	return recordOrFirst(id, func(id string) []byte {
		if record := e.RunningRecord(tenant, id); record != nil {
			return record
		}
		return e.currentRecord(tenant, indexKey(tenant, id))
	})
}

// recordOrFirst returns what find has under the id. If that has expired and its override has not, it
// returns the record that the override carries.
func recordOrFirst(id string, find func(id string) []byte) []byte {
	if record := find(id); record != nil || strings.Count(id, OverrideSuffix) >= MaxOverrides {
		return record
	}
	encoded := recordOrFirst(id+OverrideSuffix, find)
	if encoded == nil {
		return nil
	}
	override, _ := decodeStored(encoded) // It has passed its checksum, or was just encoded.
	return override.Overriding.GetFirst()
}
