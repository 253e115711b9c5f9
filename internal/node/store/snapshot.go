package store

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// SendSnapshot streams the state's files as they are. Hard links freeze them, so
// the replica neither waits nor decodes anything.
func (s *Store) SendSnapshot(w io.Writer) error {
	folder, err := os.MkdirTemp(s.path(transferFolder), "out")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	frozen := filepath.Join(folder, stateFolder)
	if err := s.freeze(frozen); err != nil {
		return err
	}
	archive := tar.NewWriter(w)
	if err := archive.AddFS(os.DirFS(frozen)); err != nil {
		return err
	}
	return archive.Close()
}

func (s *Store) freeze(folder string) error {
	s.swap.RLock()
	defer s.swap.RUnlock()
	if s.state == nil {
		return fs.ErrClosed
	}
	return s.state.Checkpoint(folder, pebble.WithFlushedWAL())
}

// Snapshot is one that has arrived and is synced, but is not yet in use.
type Snapshot struct {
	Checkpoint *wire.Checkpoint
	folder     string
}

// ReceiveSnapshot reads what SendSnapshot wrote. The caller must Discard it.
func (s *Store) ReceiveSnapshot(r io.Reader) (*Snapshot, error) {
	folder, err := os.MkdirTemp(s.path(transferFolder), "in")
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{folder: folder}
	if err = unpack(tar.NewReader(r), folder); err == nil {
		snapshot.Checkpoint, err = s.inspect(folder)
	}
	if err != nil {
		snapshot.Discard()
		return nil, err
	}
	return snapshot, nil
}

func unpack(archive *tar.Reader, folder string) error {
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return durable.SyncFolder(folder)
		}
		if err != nil {
			return err
		}
		if header.Typeflag != tar.TypeReg || !filepath.IsLocal(header.Name) || filepath.Base(header.Name) != header.Name {
			return fmt.Errorf("a snapshot holds %q", header.Name)
		}
		if err := durable.Create(filepath.Join(folder, header.Name), archive); err != nil {
			return err
		}
	}
}

// inspect opens a snapshot, which also shows that all its files have come.
func (s *Store) inspect(folder string) (*wire.Checkpoint, error) {
	options := s.stateOptions()
	options.ErrorIfNotExists, options.DisableAutomaticCompactions = true, true
	// A bad snapshot is the sender's trouble, and no reason to stop.
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	state, err := pebble.Open(folder, options)
	if err != nil {
		return nil, err
	}
	checkpoint, err := readCheckpoint(state)
	if err == nil && checkpoint == nil {
		err = errors.New("a snapshot has no checkpoint")
	}
	return checkpoint, errors.Join(err, state.Close())
}

// Discard removes the snapshot or, once it is installed, the state it replaced.
func (s *Snapshot) Discard() { _ = os.RemoveAll(s.folder) } // The next start tries again.

// Install puts a snapshot in place of the state.
func (s *Store) Install(snapshot *Snapshot) (err error) {
	s.swap.Lock()
	defer s.swap.Unlock()
	s.generation++
	s.absence.forget()
	s.frozen.closeAll()
	s.linked = snapshot.Checkpoint.Index
	if err, s.state = s.state.Close(), nil; err != nil {
		return err
	}
	for _, move := range [][2]string{
		{s.path(stateFolder), s.path(replacedFolder)},
		{snapshot.folder, s.path(stateFolder)},
		{s.path(replacedFolder), snapshot.folder},
	} {
		if err := durable.Rename(move[0], move[1]); err != nil {
			return err
		}
	}
	s.state, err = pebble.Open(s.path(stateFolder), s.stateOptions())
	return blame(err)
}

// undoTransfers clears up after a crash in the middle of any of the above.
func (s *Store) undoTransfers() error {
	if _, err := os.Stat(s.path(stateFolder)); errors.Is(err, fs.ErrNotExist) {
		if err := durable.Rename(s.path(replacedFolder), s.path(stateFolder)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(os.RemoveAll(s.path(replacedFolder)), os.RemoveAll(s.path(transferFolder)), os.Mkdir(s.path(transferFolder), 0o700))
}
