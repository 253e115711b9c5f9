// Package lineage can say of any point in a cell's log that somebody remembers whether it is part of this history.
//
// A log is made of stretches, one for each leader, whose first entry carries a random nonce. The
// index at which each stretch ended is kept for good.
//
// Say a cell is restored to entry 120 of stretch N, and a shim has seen entry 150 of
// N. The cell's next leader begins a new stretch, which ends N at 120. However
// far the new log then grows, it will never have (N, 150).
package lineage

import (
	"encoding/binary"
	"maps"

	"larchfield.example/unidose/internal/core/wire"
)

// Table stores all but the end of the lineage.
type Table interface {
	// Get returns nil for a key that is not there.
	Get(key string) []byte
	Set(key string, value []byte)
	// Keys returns, in order, those after one and up to another.
	Keys(after, through string) []string
}

// Under each of these and a stretch's nonce, the table has an index.
const (
	// The stretch ended there.
	endPrefix = "l#"
	// A person has accepted the loss of the stretch up to there.
	writtenOffPrefix = "l-"
)

func keyOf(prefix string, stretch uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), stretch))
}

// A Lineage follows one engine's log.
type Lineage struct {
	table Table
	end   *wire.Lineage
	past  past
}

// Open returns the lineage that was saved with that end, and keeps the end up to date.
func Open(table Table, end *wire.Lineage) *Lineage {
	l := &Lineage{table: table, end: end, past: past{ends: map[uint64]uint64{}}}
	if end.Index == 0 {
		return l
	}
	for _, key := range table.Keys(keyOf(endPrefix, 0), keyOf(endPrefix, 1<<64-1)) {
		l.past.ends[binary.BigEndian.Uint64([]byte(key[len(endPrefix):]))] = l.getIndex(key)
	}
	for page := range min(end.Index/hashesPerPage, hashPages) {
		l.past.pages = append(l.past.pages, table.Get(hashPageKey(page)))
	}
	return l
}

// Extend counts an entry, and begins a stretch if the entry has a nonce.
func (l *Lineage) Extend(nonce uint64) {
	end := l.end
	if nonce != 0 {
		if end.Stretch != 0 {
			l.setIndex(keyOf(endPrefix, end.Stretch), end.Index)
			l.past.ends = maps.Clone(l.past.ends)
			l.past.ends[end.Stretch] = end.Index
		}
		end.Parent, end.ParentEnd, end.Stretch = end.Stretch, end.Index, nonce
	}
	end.Index++
}

// A Fate is what has become of an entry that was committed before the last one applied.
type Fate int

const (
	// Kept means that it is part of this history.
	Kept Fate = iota
	// Lost means that the cell has forgotten it.
	Lost
	// WrittenOff means that it was lost, and that a person has accepted that.
	WrittenOff
)

// FateOf judges a point that a witness remembers.
func (l *Lineage) FateOf(point *wire.Point) Fate {
	switch {
	case l.Ancestry().Has(point.Stretch, point.Index, point.Hash):
		return Kept
	case point.Index <= l.getIndex(keyOf(writtenOffPrefix, point.Stretch)):
		return WrittenOff
	}
	return Lost
}

// WriteOff accepts the loss of a point, and of all before it in its stretch.
func (l *Lineage) WriteOff(point *wire.Point) {
	key := keyOf(writtenOffPrefix, point.Stretch)
	l.setIndex(key, max(l.getIndex(key), point.Index))
}

func (l *Lineage) setIndex(key string, index uint64) {
	l.table.Set(key, binary.AppendUvarint(nil, index))
}

// getIndex returns zero for a key that is not there.
func (l *Lineage) getIndex(key string) uint64 {
	index, _ := binary.Uvarint(l.table.Get(key))
	return index
}
