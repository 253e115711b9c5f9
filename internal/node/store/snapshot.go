package store

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// Snapshot is one that has arrived and is synced, but is not yet in use.
type Snapshot struct {
	Checkpoint *wire.Checkpoint
	folder     string
	// archive is open until it is installed. That can take a second, for which Install would hold up the loop.
	archive *archive.Writer
}

// ReceiveSnapshot reads what SendSnapshot wrote. The caller must Discard it. A bad snapshot or a
// broken connection is only an error. A failure of this replica's own disk also stops it.
func (s *Store) ReceiveSnapshot(r io.Reader) (*Snapshot, error) {
	snapshot := &Snapshot{}
	var err error
	received := map[string]stateFile{}
	if snapshot.folder, err = os.MkdirTemp(s.path(transferFolder), "in"); err == nil {
		err = s.unpack(tar.NewReader(remoteReader{r}), snapshot.folder, received)
	}
	if err == nil {
		err = s.inspectReceived(snapshot, received)
	}
	if err == nil {
		return snapshot, nil
	}
	snapshot.Discard()
	if machineFailed(err) && !isShortage(err) {
		s.Fail(fmt.Errorf("the disk failed while it took a snapshot, which needs room beside the state that it replaces: %w", err))
	}
	return nil, err
}

// A remoteReader keeps only the text of an error, so that a connection's does not pass for the disk's.
type remoteReader struct{ io.Reader }

func (r remoteReader) Read(p []byte) (int, error) {
	read, err := r.Reader.Read(p)
	if err != nil && err != io.EOF {
		err = errors.New(err.Error())
	}
	return read, err
}

// stateFileName allows no name that a sound disk could refuse, or that leads out of the folder.
var stateFileName = regexp.MustCompile(`^\w[\w.-]{0,99}$`)

// unpack notes what it received under each name.
func (s *Store) unpack(stream *tar.Reader, folder string, received map[string]stateFile) error {
	for {
		header, err := stream.Next()
		if errors.Is(err, io.EOF) {
			return durable.SyncFolder(folder)
		}
		if err != nil {
			return err
		}
		if header.Typeflag != tar.TypeReg || !stateFileName.MatchString(header.Name) {
			return fmt.Errorf("a snapshot holds %q", header.Name)
		}
		path, file := filepath.Join(folder, header.Name), stateFile{Name: header.Name}
		if header.PAXRecords[continuesRecord] != "" {
			file = received[header.Name]
		}
		if err = receiveFile(path, &file, stream); err == nil && filepath.Ext(path) == tableSuffix {
			err = errors.Join(s.checkTable(path), parityFS{s.fs}.protect(path))
		}
		if err != nil {
			return err
		}
		received[header.Name] = file
	}
}

// receiveFile adds to what was received before, and syncs as it goes, at the archive's pace.
func receiveFile(path string, received *stateFile, contents io.Reader) error {
	opened, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file := &archiveFile{file: opened}
	if err = errors.Join(os.Chmod(path, 0o600), os.Truncate(path, received.Bytes)); err == nil {
		_, err = io.Copy(io.MultiWriter(io.NewOffsetWriter(file, received.Bytes), received), contents)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// Discard removes the snapshot or, once it is installed, the state it replaced.
func (s *Snapshot) Discard() {
	if s.archive != nil {
		_ = s.archive.Close() // Nothing was written to it.
	}
	_ = os.RemoveAll(s.folder) // The next start tries again.
}

// Install puts a snapshot in place of the state.
func (s *Store) Install(snapshot *Snapshot) (err error) {
	s.swap.Lock()
	defer s.swap.Unlock()
	s.generation++
	s.absence.forget()
	if err := s.closeState(); err != nil {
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
	s.archive, snapshot.archive = snapshot.archive, nil
	s.archive.Folder = archiveFolder{s.fs, s.path(stateFolder)}
	_, err = s.openState()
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
