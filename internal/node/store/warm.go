package store

import (
	"sync"

	"larchfield.example/unidose/internal/core/engine"
)

// maxWarmBytes bounds the values that are read ahead between two checkpoints.
const maxWarmBytes = 16 << 20

// warmed has the values that were read ahead for the engine. Pebble's own cache would not do: to find a key
// there takes nearly as long as to read it from a file. See journal/prescriptions.md.
//
// While a checkpoint is being written, it may have an old value for one of that checkpoint's keys. The engine asks for none of those.
type warmed struct {
	sync.Mutex
	// values has those since the last checkpoint, and then those since the one before.
	values [2]map[string][]byte
	bytes  int
	// checkpoints counts those that were written. A value that was read across one may be old.
	checkpoints uint64
}

// Warm implements table.Warmer. The engine meets any error when it reads the key itself.
func (s *Store) Warm(key string) {
	s.swap.RLock()
	defer s.swap.RUnlock()
	if s.state == nil || s.absence.certain(key) {
		return
	}
	_ = unpanicked(func() error {
		before := s.warmed.age()
		value, err := get(s.state, []byte(key))
		if err == nil {
			s.warmed.keep(key, value, before)
		}
		return err
	})
}

func (w *warmed) age() uint64 {
	w.Lock()
	defer w.Unlock()
	return w.checkpoints
}

func (w *warmed) keep(key string, value []byte, readAfter uint64) {
	w.Lock()
	defer w.Unlock()
	if readAfter != w.checkpoints || w.bytes > maxWarmBytes {
		return
	}
	if w.values[0] == nil {
		w.values[0] = map[string][]byte{}
	}
	w.values[0][key], w.bytes = value, w.bytes+len(key)+len(value)
}

func (w *warmed) get(key string) (value []byte, found bool) {
	w.Lock()
	defer w.Unlock()
	if value, found = w.values[0][key]; !found {
		value, found = w.values[1][key]
	}
	return value, found
}

// outdate follows the commit of a checkpoint with those writes.
func (w *warmed) outdate(writes []engine.Write) {
	w.Lock()
	kept := w.values[0]
	w.values, w.bytes = [2]map[string][]byte{1: kept}, 0
	w.checkpoints++
	w.Unlock()
	for i := 0; kept != nil && i < len(writes); i++ {
		w.Lock() // The engine must not wait for all of them.
		delete(kept, writes[i].Key)
		w.Unlock()
	}
}

// forget is for a state that is closed.
func (w *warmed) forget() {
	w.outdate(nil)
	w.outdate(nil)
}
