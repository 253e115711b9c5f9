// Package acts keeps, for good, the commands that people have given a cell and that took effect.
package acts

import (
	"encoding/binary"
	"iter"

	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

// A Log alone changes their count, and their keys of the table.
type Log struct {
	now   present.Cell
	table *table.Table
	count *uint64
}

// New keeps only its own part of the state.
func New(s *wire.EngineState, t *table.Table) Log { return Log{present.Of(s), t, &s.Acts} }

func idKey(id uint64) string { return string(binary.BigEndian.AppendUint64([]byte("a="), id)) }

// Count returns how many have taken effect.
func (l *Log) Count() uint64 { return *l.count }

// Has reports whether FileOnce has been given an act with that id.
func (l *Log) Has(id uint64) bool { return l.table.Get(idKey(id)) != nil }

// File dates an act and adds it.
func (l *Log) File(act *wire.Act) {
	act.AtMs = l.now.MS()
	*l.count++
	l.table.Set(key(*l.count), wire.Marshal(act))
}

// FileOnce is File for an act that may be sent again.
func (l *Log) FileOnce(act *wire.Act) {
	l.File(act)
	l.table.Set(idKey(act.Id), []byte(key(*l.count)))
}

func key(number uint64) string { return string(binary.BigEndian.AppendUint64([]byte("a#"), number)) }

// After yields all but the first so many of those up to the last, oldest first, each an encoded wire.Act. They
// may not fit in memory, so it reads one at a time.
func After(get func(string) []byte, after, last uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for n := after; n < last && yield(get(key(n+1))); n++ {
		}
	}
}
