package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// Both ends of a snapshot check it. Damage in a file may lie unread for days, and then be read at the
// same entry on every replica that has a copy. A cell survives the loss of only two disks.

const tableSuffix = ".sst"

// checkTable reads every block of one of Pebble's tables from its file, past the cache.
func (s *Store) checkTable(path string) error {
	file, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := s.stateOptions()
	options.EnsureDefaults()
	err = unpanicked(func() error {
		table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
		if err != nil {
			return errors.Join(err, readable.Close())
		}
		return errors.Join(table.ValidateBlockChecksums(), table.Close())
	})
	if err != nil {
		return fmt.Errorf("checking %s: %w", path, err)
	}
	return nil
}

// inspect also holds the archive's files against the checksums that their writer took.
func (in *receiver) inspect() error {
	checkpoint, manifest, err := in.store.inspectThen(in.folder, false, in.adoptManifest)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return errors.New("its sender broke off, and says why in its own log")
	}
	if err != nil {
		return err
	}
	needed, err := archive.FilesOf(manifest)
	if err != nil {
		return err
	}
	for _, file := range needed {
		if in.received[file.Name] != file {
			return fmt.Errorf("%s is missing, or is not as it was written", file.Name)
		}
	}
	in.Checkpoint = checkpoint
	in.archive, err = in.store.openArchiveIn(in.folder, manifest)
	return err
}

// adoptManifest has the snapshot list the replica's own indexes, if it was sent none.
func (in *receiver) adoptManifest(state *pebble.DB, senders []byte) ([]byte, error) {
	if !in.ownIndexes {
		return senders, nil
	}
	manifest, err := in.reindexer.Adopt(senders, in.indexed)
	if err != nil {
		return nil, err
	}
	return manifest, state.Set(manifestKey, manifest, pebble.Sync)
}

// inspect opens a snapshot, which checks Pebble's other files and shows that none is missing.
func (s *Store) inspect(folder string, readOnly bool) (checkpoint *wire.Checkpoint, manifest []byte, err error) {
	return s.inspectThen(folder, readOnly, nil)
}

// inspectThen lets amend, unless it is nil, replace the manifest.
func (s *Store) inspectThen(folder string, readOnly bool, amend func(*pebble.DB, []byte) ([]byte, error)) (checkpoint *wire.Checkpoint, manifest []byte, err error) {
	options := s.stateOptions()
	options.ErrorIfNotExists, options.DisableAutomaticCompactions, options.ReadOnly = true, true, readOnly
	// The caller knows whose fault a bad snapshot is.
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	err = unpanicked(func() error {
		state, err := s.openPebble(folder, options)
		if err != nil {
			return err
		}
		if checkpoint, err = readCheckpoint(state); err == nil && checkpoint == nil {
			err = errors.New("a snapshot has no checkpoint")
		}
		if err == nil {
			manifest, err = get(state, manifestKey)
		}
		if err == nil && amend != nil {
			manifest, err = amend(state, manifest)
		}
		return errors.Join(err, state.Close())
	})
	return checkpoint, manifest, err
}
