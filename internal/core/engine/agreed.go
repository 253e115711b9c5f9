package engine

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine/planning"
)

// A door's settings may decide which id a message has. Doors that differed in those would make two tasks of one
// message. So the cell keeps them, as a text that only the application reads, and admits nothing that was read by another.
// It keeps the texts that it has replaced for as long as their tasks' records, so that a door can tell which messages
// may have had another id.

// AgreedMark stands for an agreed text in a request. It is never zero.
func AgreedMark(agreed string) uint32 { return cmp.Or(uint32(xxhash.Sum64String(agreed)), 1) }

// takeFirstAgreed gives its leader's text to a cell that was founded or converted without one.
func (e *Engine) takeFirstAgreed(text string) {
	if text != "" && e.state.Settings != nil && e.state.Settings.Agreed == "" {
		e.state.Settings = e.state.Settings.WithAgreed(text)
	}
}

// mark covers the former texts too, since a door that knows of none would take any message for a new one. It is zero if there is no text.
func (e *Engine) mark() uint32 {
	agreed := e.state.Settings.GetAgreed()
	if agreed == "" {
		return 0
	}
	if e.marked.text != agreed {
		e.marked = markedText{agreed, AgreedMark(agreed)}
	}
	mark := e.marked.mark
	for _, former := range e.state.FormerlyAgreed {
		mark += uint32(former.UntilMs)
	}
	return cmp.Or(mark, 1)
}

func (e *Engine) isMisread(readBy uint32) bool {
	return readBy != 0 && e.mark() != 0 && readBy != e.mark()
}

// checkReading is for a new task. An override's request was read when its first was admitted.
func (e *Engine) checkReading(key taskKey, plan *planning.Plan) Refusal {
	switch _, isOverride := FirstOf(key.id); {
	case isOverride, plan.ReadBy == 0:
		return Accepted
	case e.isMisread(plan.ReadBy):
		return Misread
	case e.ages.IsFromBeforeAChange(plan.DatedNS) && len(e.nameEntry(key.tenant, key.id).Bearers) > 0:
		return Renamed
	}
	return Accepted
}

// A markedText spares each admission the checksum of a text that may be long.
type markedText struct {
	text string
	mark uint32
}
