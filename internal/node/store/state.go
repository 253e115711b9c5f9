package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// No key of the engine's begins with a zero byte.
var checkpointKey = []byte("\x00checkpoint")

// openState returns nil if no checkpoint was ever written.
func (s *Store) openState() (checkpoint *wire.Checkpoint, err error) {
	dir := s.path(stateFolder)
	if s.state, err = s.openPebble(dir, s.stateOptions()); err != nil {
		return nil, err
	}
	if checkpoint, err = readCheckpoint(s.state); err != nil {
		return nil, err
	}
	s.linked = checkpoint.GetIndex()
	return checkpoint, s.openArchive(dir)
}

func (s *Store) closeState() (err error) {
	s.frozen.closeAll()
	s.warmed.forget()
	if s.archive != nil {
		err, s.archive = s.archive.Close(), nil
	}
	if s.state != nil {
		err, s.state = errors.Join(err, s.state.Close()), nil
	}
	return err
}

// Get implements engine.Disk.
func (s *Store) Get(key string) ([]byte, error) {
	if s.absence.certain(key) {
		return nil, nil
	}
	if value, found := s.warmed.get(key); found {
		return value, nil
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
	s.tails.Lock()
	defer s.tails.Unlock()
	s.swap.RLock()
	defer s.swap.RUnlock()
	if generation != s.generation {
		return nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	writes, batches := table.SplitWrites(write.Writes)
	if len(batches) > 0 {
		s.tails.changes++
	}
	manifest, err := s.archive.Write(batches)
	if err != nil {
		return fmt.Errorf("the disk failed: %w", err)
	}
	// Pebble inserts keys fastest in their order.
	slices.SortFunc(writes, func(a, b engine.Write) int { return strings.Compare(a.Key, b.Key) })
	checkpoint, err := encodeCheckpoint(write.Checkpoint)
	if err != nil {
		return err
	}
	batch := s.state.NewBatchWithSize(len(checkpoint) + len(manifest) + batchBytes(writes))
	defer batch.Close()
	err = errors.Join(
		batch.Set(manifestKey, manifest, nil),
		batch.Set(checkpointKey, checkpoint, nil), link(batch, s.linked, write.Checkpoint.Index))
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
	s.warmed.outdate(writes)
	s.linked = write.Checkpoint.Index
	s.publish(s.archive.Version())
	return errors.Join(s.archive.Tidy(s.frozen.versions()...), blame(s.absence.renew(s.state)))
}

func batchBytes(writes []engine.Write) (bytes int) {
	const overheadBytes, ownKeysBytes = 12, 256
	for _, write := range writes {
		bytes += len(write.Key) + len(write.Value) + overheadBytes
	}
	return bytes + ownKeysBytes
}

// readCheckpoint returns nil if none was ever written.
func readCheckpoint(state *pebble.DB) (*wire.Checkpoint, error) {
	encoded, err := get(state, checkpointKey)
	if encoded == nil {
		return nil, err
	}
	checkpoint := &wire.Checkpoint{}
	if encoded, err = s2.Decode(nil, encoded); err == nil {
		err = checkpoint.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the checkpoint: %w", replica.ErrUndecodable, err)
	}
	return checkpoint, checkLinks(state, checkpoint.Index)
}
