package engine

import (
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// An id belongs to the first of these that has it: a task in flight, a parked task, and the newest record.
// So nothing is ever unfiled. A record is superseded by filing another, and expires before that one.

// locate returns the task in flight with that key, or else what is stored under it.
func (e *Engine) locate(key taskKey) (running liveTask, at ondisk.Stored) {
	if running = e.named(key); running.exists() {
		return running, ondisk.Stored{}
	}
	return liveTask{}, e.records.Find(key.tenant, key.id)
}

// storedRecord returns a task that has ended, is parked or was left behind, as an encoded wire.Task, or nil.
func (e *Engine) storedRecord(key taskKey) []byte {
	_, at := e.locate(key)
	return at.Record()
}

// currentRecord is storedRecord for clients.
func (e *Engine) currentRecord(tenant string, key taskKey) []byte {
	_, at := e.locate(key)
	return e.records.Current(tenant, at)
}

// decodeRecord is decodeStored with the record's program. That is nil, and Err is set, if the record is damaged.
func (e *Engine) decodeRecord(encoded []byte) (*wire.Task, Program) {
	record, err := ondisk.Decode(encoded)
	if err != nil {
		e.table.Fail(err)
		return record, nil
	}
	return record, programOf(e.rules, record)
}
