package standin

import "larchfield.example/unidose/internal/core/outside"

// Log is where a Model keeps its actions.
type Log interface {
	// Append returns the offset at which At finds the action.
	Append(outside.Action) (offset int64)
	At(offset int64) (outside.Action, error)
}

// MemoryLog is a Log for simulations. An action's offset is its index.
type MemoryLog []outside.Action

// Append implements Log.
func (l *MemoryLog) Append(action outside.Action) int64 {
	*l = append(*l, action)
	return int64(len(*l) - 1)
}

// At implements Log.
func (l *MemoryLog) At(offset int64) (outside.Action, error) { return (*l)[offset], nil }
