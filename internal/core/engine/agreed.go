package engine

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine/planning"
)

// A door's settings may decide which id a message has. Doors that differed in those would make two tasks of one
// message. So the cell keeps them, as a text that only the application reads, and admits nothing that was read by another.
// It keeps the texts that it has replaced for as long as their tasks' records, so that a door can still find those.

// AgreedMark stands for an agreed text in a request. It is never zero.
func AgreedMark(agreed string) uint32 { return cmp.Or(uint32(xxhash.Sum64String(agreed)), 1) }

// takeFirstAgreed gives its leader's text to a cell that was founded or converted without one.
func (e *Engine) takeFirstAgreed(text string) {
	if text != "" && e.state.Settings != nil && e.state.Settings.Agreed == "" {
		e.state.Settings = e.state.Settings.WithAgreed(text)
	}
}

func (e *Engine) isMisread(plan *planning.Plan) bool {
	agreed := e.state.Settings.GetAgreed()
	if plan.ReadBy == 0 || agreed == "" {
		return false
	}
	if e.marked.text != agreed {
		e.marked = markedText{agreed, AgreedMark(agreed)}
	}
	return plan.ReadBy != e.marked.mark
}

// A markedText spares each admission the checksum of a text that may be long.
type markedText struct {
	text string
	mark uint32
}
