// Package table is the stored state as the engine sees it: the disk, with the writes that have not reached it yet.
package table

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/invariant"
)

// Disk is the stored state as of the last checkpoint that was written.
type Disk interface {
	// Get returns nil for a key that is not there.
	Get(key string) ([]byte, error)
	// Next returns the first key after that one, or "" if there is none.
	Next(key string) (string, error)
	Archive() *archive.Version
}

// Write sets a key, or deletes it if the value is nil. One with a Batch adds that to the archive instead.
type Write struct {
	Key   string
	Value []byte
	Batch *archive.Batch
}

// SplitWrites returns those of keys, and the batches of the others, each in their order.
func SplitWrites(writes []Write) (ofKeys []Write, batches []*archive.Batch) {
	ofKeys = make([]Write, 0, len(writes))
	for _, write := range writes {
		if write.Batch == nil {
			ofKeys = append(ofKeys, write)
		} else {
			batches = append(batches, write.Batch)
		}
	}
	return ofKeys, batches
}

// A Table is the disk with the writes that have not reached it yet laid over it.
// The engine never waits for a write: the log can always make it again.
type Table struct {
	disk Disk
	// layers has one for each checkpoint not yet written, and then the open one.
	layers []layer
	// recent has what the rules have read from under the open layer.
	// Tasks of one subject come together, and each reads it twice.
	recent map[string][]byte
	// expected has the keys for the next Readahead.
	expected []string
	// Records and Entries keep their own writes until the disk has them.
	Records, Entries *archive.Log
	// Digest is here because every write goes into it.
	Digest Digest
	err    error
}

type layer struct {
	writes []Write
	byKey  map[string]int
}

// Get returns nil for a key that is not there.
func (t *Table) Get(key string) []byte {
	for _, layer := range slices.Backward(t.layers) {
		if i, ok := layer.byKey[key]; ok {
			return layer.writes[i].Value
		}
	}
	value, err := t.disk.Get(key)
	if err != nil {
		t.Fail(err)
	}
	return value
}

// GetRecent is Get for a key that is likely to be read again soon.
func (t *Table) GetRecent(key []byte) []byte {
	open := &t.layers[len(t.layers)-1]
	if i, ok := open.byKey[string(key)]; ok {
		return open.writes[i].Value
	}
	value, ok := t.recent[string(key)]
	if !ok {
		kept := string(key)
		value = t.Get(kept)
		t.recent[kept] = value
	}
	return value
}

// Keys returns, in order, the keys after one and up to another that have a value. It
// stops at the limit, unless that is negative.
func (t *Table) Keys(after, through string, limit int) (keys []string) {
	for _, layer := range t.layers {
		for _, write := range layer.writes {
			if after < write.Key && write.Key <= through && t.Get(write.Key) != nil {
				keys = append(keys, write.Key)
			}
		}
	}
	for found := 0; found != limit; {
		var err error
		if after, err = t.disk.Next(after); err != nil {
			t.Fail(err)
		}
		if after == "" || after > through {
			break
		}
		if t.Get(after) != nil { // A layer may have deleted it.
			keys, found = append(keys, after), found+1
		}
	}
	slices.Sort(keys)
	if keys = slices.Compact(keys); limit >= 0 && len(keys) > limit {
		keys = keys[:limit]
	}
	return keys
}

// Set deletes the key if the value is nil.
func (t *Table) Set(key string, value []byte) {
	t.Digest.Add(key, value)
	open := &t.layers[len(t.layers)-1]
	if i, ok := open.byKey[key]; ok {
		open.writes[i].Value = value
		return
	}
	open.byKey[key] = len(open.writes)
	open.writes = append(open.writes, Write{Key: key, Value: value})
}

// Fail keeps the first error, for Err.
func (t *Table) Fail(err error) {
	if t.err == nil {
		t.err = err
	}
}

// Err returns the first failure. After one, nothing that was read may be used.
func (t *Table) Err() error { return cmp.Or(t.err, t.Records.Err(), t.Entries.Err()) }

// Open returns a table with no writes of its own.
func Open(disk Disk) *Table {
	t, stored := &Table{disk: disk}, disk.Archive()
	t.openLayer(0)
	t.Records = archive.NewLog(stored, archive.Records, t.Digest.AddNumber)
	t.Entries = archive.NewLog(stored, archive.Entries, t.Digest.AddNumber)
	return t
}

// Save returns the writes since the last save.
func (t *Table) Save() []Write {
	writes := t.layers[len(t.layers)-1].writes
	t.openLayer(len(writes))
	for _, log := range []*archive.Log{t.Records, t.Entries} {
		if batch := log.Save(); batch != nil {
			writes = append(writes, Write{Batch: batch})
		}
	}
	return writes
}

// IsSaving reports whether a Save has yet to reach the disk.
func (t *Table) IsSaving() bool { return len(t.layers) > 1 }

// Saved drops the oldest Save, which the disk now has.
func (t *Table) Saved() {
	t.layers = slices.Delete(t.layers, 0, 1)
	stored := t.disk.Archive()
	t.Records.Stored(stored)
	t.Entries.Stored(stored)
}

func (t *Table) openLayer(size int) {
	t.recent = make(map[string][]byte, len(t.recent))
	t.layers = append(t.layers, layer{writes: make([]Write, 0, size), byKey: make(map[string]int, size)})
}

// Violate is for a broken invariant. It also sets Err, since the rules might recover from the panic.
func (t *Table) Violate(claim string) {
	violation := invariant.Violation(claim)
	t.Fail(violation)
	panic(violation)
}

// Assert violates the claim unless it holds.
func (t *Table) Assert(holds bool, claim string) {
	if !holds {
		t.Violate(claim)
	}
}
