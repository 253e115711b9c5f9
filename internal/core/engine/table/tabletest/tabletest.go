// Package tabletest gives the tests of the engine's parts a table.
package tabletest

import (
	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/table"
)

// A Disk has keys in memory, and an empty archive.
type Disk map[string][]byte

// Get never fails.
func (d Disk) Get(key string) ([]byte, error) { return d[key], nil }

// Next never fails.
func (d Disk) Next(after string) (next string, err error) {
	for key := range d {
		if key > after && (next == "" || key < next) {
			next = key
		}
	}
	return next, nil
}

// Archive is always empty.
func (Disk) Archive() *archive.Version { return &archive.Version{} }

// New returns a table over an empty disk.
func New() *table.Table { return table.Open(Disk{}) }
