package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// A View is the stored state as it was at one moment. It shares nothing that the
// engine will change, so a scan can read it on another goroutine while the engine
// goes on. It is for one goroutine at a time.
type View struct {
	rules Rules
	table table
	// open is the writes since the last checkpoint, which get indexes when first needed.
	open []Write

	records, entries *archive.Reader

	lastSlot, expiredSlot, acts uint64
	outlivedMS                  int64
	trail                       *wire.TrailState
	// parked has each tenant's queue.
	parked map[string]places
	// forgottenMoves has each tenant's ForgottenMove.
	forgottenMoves map[string]uint64
}

// View is cheap, and reads nothing. The disk must be the engine's own, frozen at
// this moment.
func (e *Engine) View(disk Disk) *View {
	layers := e.table.layers
	open, trail := len(layers)-1, e.state.Trail
	return &View{
		rules: e.rules, table: table{disk: disk, layers: slices.Clone(layers[:open])}, open: slices.Clone(layers[open].writes),
		lastSlot: e.state.LastSlot, expiredSlot: e.state.ExpiredSlot, acts: e.state.Acts, parked: e.parkedPlaces(), outlivedMS: e.outlivedMS(""),
		records: e.table.records.Freeze(), entries: e.table.entries.Freeze(),
		forgottenMoves: e.forgottenMoves(),
		trail:          &wire.TrailState{LastEvent: trail.LastEvent, ExpiredEvent: trail.ExpiredEvent, EventMarks: trail.EventMarks, RecordMarks: trail.RecordMarks},
	}
}

// get returns nil for a key that is not there.
func (v *View) get(key string) []byte {
	v.indexOpenWrites()
	return v.table.get(key)
}

func (v *View) indexOpenWrites() {
	if len(v.open) > 0 {
		indexed := layer{v.open, make(map[string]int, len(v.open))}
		for i, write := range v.open {
			indexed.byKey[write.Key] = i
		}
		v.table.layers, v.open = append(v.table.layers, indexed), nil
	}
}

// Err returns the first failure to read the disk. After one, nothing that the view
// said may be used.
func (v *View) Err() error { return cmp.Or(v.table.err, v.records.Err(), v.entries.Err()) }

// Record returns a task that had ended, or was parked, as an encoded wire.Task, or nil.
func (v *View) Record(tenant, id string) []byte {
	slot := v.get(indexKey(tenant, id))
	if !leadsToRecord(slot) {
		return nil
	}
	return v.get(string(slot))
}

// LatestRecords returns up to limit of the tasks that ended last, newest first,
// each an encoded wire.Task.
func (v *View) LatestRecords(limit int) (records [][]byte) {
	for slot := v.lastSlot; slot > v.expiredSlot && len(records) < limit; slot-- {
		records = append(records, v.get(slotKey(slot)))
	}
	return records
}
