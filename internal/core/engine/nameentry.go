package engine

import (
	"cmp"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// A name's entry has all that bears on the name, other than what has it as its id. It takes a slot as an
// overtaking cancellation does, so it expires and moves as a record does.

// entrySuffix has a character that no sender's id has.
const entrySuffix = "~n"

// nameEntry returns an empty one if the name has none.
func (e *Engine) nameEntry(tenant, name string) *wire.NameEntry {
	at := ondisk.LatestRecord(&e.table.Records.Reader, tenant, name+entrySuffix)
	if at.Encoded == nil {
		return &wire.NameEntry{}
	}
	filed, _ := e.decodeRecord(at.Encoded)
	return cmp.Or(filed.NameEntry, &wire.NameEntry{})
}

func (e *Engine) fileNameEntry(tenant, name string, entry *wire.NameEntry) {
	e.fileTaskless(&wire.Task{Tenant: tenant, Id: name + entrySuffix, NameEntry: entry})
}
