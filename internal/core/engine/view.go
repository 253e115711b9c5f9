package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/shelf"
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
	histories        *shelf.Reader

	// These two are as in the engine.
	lapsedMS, expiredMS int64

	acts  uint64
	trail *wire.TrailState
	// parked has each tenant's queue.
	parked map[string]places
	// forgottenMoves has each tenant's ForgottenMove.
	forgottenMoves map[string]uint64
	// unexported is of the expired slots. The engine replaces it, and never changes it.
	unexported *wire.Unexported
}

// View reads nothing, but takes time for each queue of parked tasks and each key that was lately written.
// The disk must be the engine's own, frozen at this moment.
func (e *Engine) View(disk Disk) *View {
	v, layers, trail := e.ViewOfArchive(), e.table.layers, e.state.Trail
	open := len(layers) - 1
	v.table, v.open = table{disk: disk, layers: slices.Clone(layers[:open])}, slices.Clone(layers[open].writes)
	v.acts, v.parked, v.forgottenMoves = e.state.Acts, e.parkedPlaces(), e.forgottenMoves()
	v.expiredMS = e.expiredMS()
	v.unexported = e.state.Unexported
	v.trail = &wire.TrailState{LastEvent: trail.LastEvent, ExpiredEvent: trail.ExpiredEvent, EventMarks: trail.EventMarks}
	return v
}

// ViewOfArchive is always quick, and can only finish a Lookup or a Reading.
func (e *Engine) ViewOfArchive() *View {
	v := &View{rules: e.rules, records: e.table.records.Freeze(), entries: e.table.entries.Freeze(), lapsedMS: e.lapsedMS()}
	v.histories = e.histories.Freeze(v.entries, v.table.fail)
	return v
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
	return v.findStored(tenant, id).unlessLapsed(v.lapsedMS).record()
}

// LatestRecords returns up to limit of the tasks that ended last, newest first,
// each an encoded wire.Task.
func (v *View) LatestRecords(limit int) (records [][]byte) {
	for slot := v.records.Last(); slot > v.records.Expired() && len(records) < limit; slot-- {
		item, _ := v.records.At(slot)
		records = append(records, item.Value)
	}
	return records
}
