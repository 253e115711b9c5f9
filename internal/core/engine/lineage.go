package engine

import (
	"larchfield.example/unidose/internal/core/engine/lineage"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

// lineageTable is a lineage.Table.
type lineageTable struct{ *table.Table }

func (t lineageTable) Keys(after, through string) []string { return t.Table.Keys(after, through, -1) }

// HashEntry follows Begin, with the entry as it is in the log.
func (e *Engine) HashEntry(encoded []byte) { e.lineage.HashEntry(encoded) }

// Ancestry returns that of the entries applied so far.
func (e *Engine) Ancestry() lineage.Ancestry { return e.lineage.Ancestry() }

// Lineage returns the end of the log's ancestry. It must not be changed or kept.
func (e *Engine) Lineage() *wire.Lineage { return e.state.Lineage }

// Point returns how far the engine has got.
func (e *Engine) Point() *wire.Point {
	a := e.Ancestry()
	return &wire.Point{Cell: e.cell, Stretch: a.Stretch, Index: a.Index, Position: e.state.LastPosition, AtMs: e.state.NowMs, Hash: a.Hash()}
}
