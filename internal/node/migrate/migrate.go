// Package migrate converts a replica's state from an earlier format to this build's. There is one step
// for each format that was ever released, and an older disk goes through them all.
//
// Every replica converts its own checkpoint, and the results are compared like any other state. So a
// step must be deterministic. It works on a copy, and so needs no care for crashes: see store.Upgrade.
// It never sees a log entry, since only the build that wrote one can replay it.
//
// A step must mean the same in every later build. So it uses nothing of the engine and no generated
// type, and has its own copy of each key and field number. For the one exception, see fillArchive.
package migrate

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
)

// Format is that of the replicas' disks. Raise it, and add a step, whenever a build stores something
// that the last release would misread, or would misread something that the last release stored.
const Format = 14

// HasArchive reports whether that format keeps its records as this build does. Backups began with the first such.
func HasArchive(format int) bool { return format >= 12 }

// OtherFormatAdvice ends the refusal of a format that is not known. A cell must not be started on empty disks instead.
const OtherFormatAdvice = "keep that folder, and run the build that wrote it or a later one"

// A step converts a disk of one format to the next step's, or to Format if it is the last.
type step struct {
	from  int
	parts []func(*disk) error
}

var steps = []step{{7, from7}, {11, from11}, {12, from12}, {13, from13}}

// Table is the engine's stored keys and records, and the archive that is made from them.
type Table interface {
	// Get returns nil for a key that is not there.
	Get(key string) ([]byte, error)
	// Set deletes the key if the value is nil.
	Set(key string, value []byte) error
	// Scan visits, in order, the keys that had the prefix when it began. A value lasts only for its visit.
	Scan(prefix string, visit func(key string, value []byte) error) error
	// Drop deletes every key with one of the prefixes, once the conversion has ended.
	Drop(prefixes ...string)
	// ScanRecords visits, in order, those of a format that has no archive. They may be kept.
	ScanRecords(visit func(slot uint64, record []byte) error) error
	// Append copies an item into the archive. The first record gets the first slot that ScanRecords visits.
	Append(kind archive.Kind, item archive.Item) error
}

// A disk is what a step converts.
type disk struct {
	cell  string
	rules engine.Rules
	// state is the EngineState of the checkpoint.
	state *message
	table Table
	// isBackup says that the cell did not stop: calls may be out, and it will be fenced.
	isBackup bool
	// scanHistories visits every entry, in parts that are each an encoded History.
	scanHistories func(table Table, visit func(key string, part []byte) error) error
}

func stepFrom(format int) int {
	return slices.IndexFunc(steps, func(s step) bool { return s.from == format })
}

// Knows reports whether a disk of that format can be converted.
func Knows(format int) bool { return stepFrom(format) >= 0 }

// KnowsBackups reports whether a backup of that format can be converted.
func KnowsBackups(format int) bool { return Knows(format) && HasArchive(format) }

// Convert changes a table of a format that it Knows, and returns the engine's state that goes with it.
// After an error the table is of no use.
func Convert(format int, cell string, rules engine.Rules, state []byte, table Table) (converted []byte, err error) {
	return convert(format, state, &disk{cell: cell, rules: rules, table: table, scanHistories: scanParts})
}

// ConvertBackup is Convert for the table and the state in a backup.
func ConvertBackup(format int, cell string, rules engine.Rules, state []byte, table Table) (converted []byte, err error) {
	return convert(format, state, &disk{cell: cell, rules: rules, table: table, isBackup: true})
}

func convert(format int, state []byte, d *disk) (converted []byte, err error) {
	for _, step := range steps[stepFrom(format):] {
		d.state = decode(state)
		for _, part := range step.parts {
			if err := part(d); err != nil {
				return nil, err
			}
		}
		if state, err = d.state.encode(); err != nil {
			return nil, fmt.Errorf("decoding the state of format %d: %w", step.from, err)
		}
	}
	return state, nil
}
