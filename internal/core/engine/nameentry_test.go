package engine

import "larchfield.example/unidose/internal/core/wire"

// FileSecondNumber files the entry that format 12 kept for one, with the fields that are reserved since.
func (e *Engine) FileSecondNumber(tenant, number, id string) {
	entry := &wire.NameEntry{}
	_ = entry.UnmarshalVT([]byte("\x1a\x01s\x22\x01d")) // A successor and a displaced cancellation.
	entry.Bearers = []string{id}
	e.fileNameEntry(tenant, number, entry)
}
