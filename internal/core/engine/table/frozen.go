package table

import "slices"

// Frozen has a table's keys as they were at one moment. It shares nothing that the table will change.
type Frozen struct {
	table Table
	// open is the writes since the last checkpoint, which get an index when first needed.
	open []Write
}

// Freeze reads nothing, but copies the list of the keys that were lately written.
// The disk must be the table's own, frozen at this moment.
func (t *Table) Freeze(disk Disk) Frozen {
	open := len(t.layers) - 1
	return Frozen{Table{disk: disk, layers: slices.Clone(t.layers[:open])}, slices.Clone(t.layers[open].writes)}
}

// Get returns nil for a key that is not there.
func (f *Frozen) Get(key string) []byte { return f.Indexed().Get(key) }

// Indexed returns a table that is only for Get and Keys.
func (f *Frozen) Indexed() *Table {
	if len(f.open) > 0 {
		indexed := layer{f.open, make(map[string]int, len(f.open))}
		for i, write := range f.open {
			indexed.byKey[write.Key] = i
		}
		f.table.layers, f.open = append(f.table.layers, indexed), nil
	}
	return &f.table
}

// Fail keeps the first error, for Err.
func (f *Frozen) Fail(err error) { f.table.Fail(err) }

// Err returns the first failure to read the disk.
func (f *Frozen) Err() error { return f.table.err }
