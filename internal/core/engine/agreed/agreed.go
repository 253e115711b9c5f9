// Package agreed tells doors the settings by which they must read messages, and knows one that has read by others.
//
// A door's settings may decide which id a message has. Doors that differed in those would make two tasks of one
// message. So the cell keeps them, as a text that only the application reads, and admits nothing that was read by another.
// It keeps the texts that it has replaced for as long as their tasks' records, so that a door can tell which messages
// may have had another id.
package agreed

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/present"
)

// Texts are the cell's, which lie in its settings, and those that it has replaced, which age.
type Texts struct {
	now    present.Cell
	ages   *ages.Ages
	marked markedText
}

// New keeps nothing of its own to save.
func New(now present.Cell, a *ages.Ages) Texts { return Texts{now: now, ages: a} }

// MarkOf stands for an agreed text in a request. It is never zero.
func MarkOf(agreed string) uint32 { return cmp.Or(uint32(xxhash.Sum64String(agreed)), 1) }

// mark covers the former texts too, since a door that knows of none would take any message for a new one. It is zero if there is no text.
func (t *Texts) mark() uint32 {
	agreed := t.now.Settings().GetAgreed()
	if agreed == "" {
		return 0
	}
	if t.marked.text != agreed {
		t.marked = markedText{agreed, MarkOf(agreed)}
	}
	mark := t.marked.mark
	for _, former := range t.ages.AllFormerlyAgreed() {
		mark += uint32(former.UntilMs)
	}
	return cmp.Or(mark, 1)
}

// IsMisread is given the mark by which a door read a request, or zero.
func (t *Texts) IsMisread(readBy uint32) bool {
	return readBy != 0 && t.mark() != 0 && readBy != t.mark()
}

// A markedText spares each admission the checksum of a text that may be long.
type markedText struct {
	text string
	mark uint32
}
