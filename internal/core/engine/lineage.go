package engine

import (
	"encoding/binary"
	"maps"

	"larchfield.example/unidose/internal/core/wire"
)

// A log is made of stretches, one for each leader, whose first entry carries a random
// nonce. The engine keeps the index at which each stretch ended. So it can say of any
// point that somebody remembers whether that point is part of this history.
//
// Say a cell is restored to entry 120 of stretch N, and a shim has seen entry 150 of
// N. The cell's next leader begins a new stretch, which ends N at 120 for good. However
// far the new log then grows, it will never have (N, 150).

func stretchKey(nonce uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("l#"), nonce))
}

// extendLineage counts an entry, and begins a stretch if the entry has a nonce.
func (e *Engine) extendLineage(nonce uint64) {
	l := e.state.Lineage
	if nonce != 0 {
		if l.Stretch != 0 {
			e.endStretch(l.Stretch, l.Index)
		}
		l.Parent, l.ParentEnd, l.Stretch = l.Stretch, l.Index, nonce
	}
	l.Index++
}

func (e *Engine) endStretch(stretch, index uint64) {
	e.setIndex(stretchKey(stretch), index)
	ends := map[uint64]uint64{}
	maps.Copy(ends, e.past.ends)
	ends[stretch], e.past.ends = index, ends
}

// Lineage returns the end of the log's ancestry. It must not be changed or kept.
func (e *Engine) Lineage() *wire.Lineage { return e.state.Lineage }

// Point returns how far the engine has got.
func (e *Engine) Point() *wire.Point {
	l := e.state.Lineage
	return &wire.Point{Cell: e.cell, Stretch: l.Stretch, Index: l.Index, Position: e.state.LastPosition, AtMs: e.state.NowMs, Hash: e.Ancestry().Hash()}
}

func (e *Engine) setIndex(key string, index uint64) {
	e.table.set(key, binary.AppendUvarint(nil, index))
}

// getIndex returns zero for a key that is not there.
func (e *Engine) getIndex(key string) uint64 {
	index, _ := binary.Uvarint(e.table.get(key))
	return index
}
