package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// No key of the engine's begins with a zero byte.
var checkpointKey = []byte("\x00checkpoint")

// Get implements engine.Disk.
func (s *Store) Get(key string) ([]byte, error) {
	if s.absence.certain(key) {
		return nil, nil
	}
	return get(s.state, []byte(key))
}

// Next implements engine.Disk.
func (s *Store) Next(key string) (string, error) {
	frozen := s.Freeze()
	defer frozen.Close()
	return frozen.Next(key)
}

// Generation changes when a snapshot is installed.
func (s *Store) Generation() uint64 { return s.generation }

// WriteCheckpoint syncs a checkpoint that was taken in that generation. It drops
// one from an earlier generation, which a snapshot has overtaken.
func (s *Store) WriteCheckpoint(generation uint64, write replica.CheckpointWrite) error {
	s.swap.RLock()
	defer s.swap.RUnlock()
	if generation != s.generation {
		return nil
	}
	batch := s.state.NewBatch()
	defer batch.Close()
	err := errors.Join(batch.Set(checkpointKey, wire.Marshal(write.Checkpoint), nil), link(batch, s.linked, write.Checkpoint.Index))
	s.linked = write.Checkpoint.Index
	// Pebble inserts keys fastest in order. The engine is still reading its slice.
	writes := slices.SortedFunc(slices.Values(write.Writes), func(a, b engine.Write) int { return strings.Compare(a.Key, b.Key) })
	for _, w := range writes {
		if w.Value == nil {
			err = errors.Join(err, batch.Delete([]byte(w.Key), nil))
		} else {
			s.absence.adding(w.Key)
			err = errors.Join(err, batch.Set([]byte(w.Key), w.Value, nil))
		}
	}
	if err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return blame(s.absence.renew(s.state))
}

// readCheckpoint returns nil if none was ever written.
func readCheckpoint(state *pebble.DB) (*wire.Checkpoint, error) {
	encoded, err := get(state, checkpointKey)
	if encoded == nil {
		return nil, err
	}
	checkpoint := &wire.Checkpoint{}
	if err := checkpoint.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("%w: the checkpoint: %w", replica.ErrUndecodable, err)
	}
	return checkpoint, checkLinks(state, checkpoint.Index)
}
