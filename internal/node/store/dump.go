package store

import (
	"larchfield.example/unidose/internal/core/wire"
)

// Dumped is a dump.State. It must be closed.
type Dumped struct {
	*Frozen
	checkpoint *wire.Checkpoint
}

// FreezeCheckpoint returns the state as of its latest checkpoint, or nil if that is before the entry. Any goroutine may call it.
func (s *Store) FreezeCheckpoint(entry uint64) (*Dumped, error) {
	s.swap.RLock()
	defer s.swap.RUnlock()
	if s.state == nil {
		return nil, ErrReplaced
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.linked < entry {
		return nil, nil
	}
	checkpoint, err := readCheckpoint(s.state)
	if checkpoint == nil || err != nil {
		return nil, err
	}
	return &Dumped{s.Freeze(), checkpoint}, nil
}

// Checkpoint implements dump.State.
func (d *Dumped) Checkpoint() *wire.Checkpoint { return d.checkpoint }

// EachRow implements dump.State. It holds no lock while visit runs.
func (d *Dumped) EachRow(visit func(key, value []byte) error) error {
	var key, value []byte
	step := func() (found bool, err error) {
		d.store.swap.RLock()
		defer d.store.swap.RUnlock()
		if d.err != nil {
			return false, d.err
		}
		if key == nil {
			found = d.iter.SeekGE([]byte{1}) // The store's own keys come before that.
		} else {
			found = d.iter.Next()
		}
		if !found {
			return false, blame(d.iter.Error())
		}
		stored, err := d.iter.ValueAndErr()
		key, value = append(key[:0], d.iter.Key()...), append(value[:0], stored...)
		return true, blame(err)
	}
	for {
		if found, err := step(); !found || err != nil {
			return err
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
}
