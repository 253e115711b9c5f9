package standin

import (
	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/outside"
)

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

// index finds a performed call in the log. A soak performs millions, so it
// keeps a hash for each, and the whole id only where the hash was taken.
type index struct {
	byHash map[uint64]int64
	byID   map[string]int64
}

func newIndex() index { return index{map[uint64]int64{}, map[string]int64{}} }

func (x index) add(id string, offset int64) {
	hash := xxhash.Sum64String(id)
	if _, taken := x.byHash[hash]; taken {
		x.byID[id] = offset
	} else {
		x.byHash[hash] = offset
	}
}

// find returns the latest action of the call.
func (x index) find(id string, log Log) (action outside.Action, found bool, err error) {
	offset, found := x.byID[id]
	if !found {
		offset, found = x.byHash[xxhash.Sum64String(id)]
	}
	if !found {
		return outside.Action{}, false, nil
	}
	action, err = log.At(offset)
	return action, action.Call == id, err
}
