package engine

import (
	"encoding/binary"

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
			e.setIndex(stretchKey(l.Stretch), l.Index)
		}
		l.Parent, l.ParentEnd, l.Stretch = l.Stretch, l.Index, nonce
	}
	l.Index++
}

// Lineage returns the end of the log's ancestry. It must not be changed or kept.
func (e *Engine) Lineage() *wire.Lineage { return e.state.Lineage }

// Point returns how far the engine has got.
func (e *Engine) Point() *wire.Point {
	l := e.state.Lineage
	return &wire.Point{Cell: e.cell, Stretch: l.Stretch, Index: l.Index, Position: e.state.LastPosition, AtMs: e.state.NowMs, Hash: e.Hash()}
}

// Hash returns that of the log as far as it has been applied.
func (e *Engine) Hash() uint32 { return e.hashAt(e.state.Lineage.Index) }

// has reports whether the entry is one that this engine has applied.
func (e *Engine) has(stretch, index uint64, hash uint32) bool {
	switch l := e.state.Lineage; stretch {
	case 0:
		return true // The entries before the first nonce hold nothing.
	case l.Stretch:
		return index <= l.Index && !e.hashDiffers(index, hash)
	}
	return index <= e.getIndex(stretchKey(stretch)) && !e.hashDiffers(index, hash)
}

// Contradicts reports whether an entry that was committed somewhere can't be part of
// this history, however much more of it is still to be applied.
func (e *Engine) Contradicts(stretch, index uint64, hash uint32) bool {
	if l := e.state.Lineage; index > l.Index && (stretch == l.Stretch || e.getIndex(stretchKey(stretch)) == 0) {
		return false
	}
	return !e.has(stretch, index, hash)
}

func (e *Engine) setIndex(key string, index uint64) {
	e.table.set(key, binary.AppendUvarint(nil, index))
}

// getIndex returns zero for a key that is not there.
func (e *Engine) getIndex(key string) uint64 {
	index, _ := binary.Uvarint(e.table.get(key))
	return index
}
