package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// A name's entry has all that bears on the name, other than what has it as its id. It takes a slot as an
// overtaking cancellation does, so it expires and moves as a record does.

const (
	// maxListed bounds each list of ids in an entry. The newest stay.
	maxListed = 16
	// entrySuffix has a character that no sender's id has.
	entrySuffix = "~n"
)

// nameEntry returns nil if the name has none.
func (e *Engine) nameEntry(tenant, name string) *wire.NameEntry {
	at := ondisk.LatestRecord(&e.table.Records.Reader, tenant, name+entrySuffix)
	if at.Encoded == nil {
		return nil
	}
	filed, _ := e.decodeRecord(at.Encoded)
	return filed.NameEntry
}

func (e *Engine) changeNameEntry(tenant, name string, change func(*wire.NameEntry)) {
	entry := e.nameEntry(tenant, name)
	if entry == nil {
		entry = &wire.NameEntry{}
	}
	change(entry)
	e.fileTaskless(&wire.Task{Tenant: tenant, Id: name + entrySuffix, NameEntry: entry})
}

func withNewest(ids []string, newest string) []string {
	others := slices.DeleteFunc(ids, func(id string) bool { return id == newest })
	return append(others[max(0, len(others)+1-maxListed):], newest)
}
