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
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// maxIndexing is how many segments are indexed at once. Each takes a processor, and tens of megabytes.
const maxIndexing = 2

// Snapshot is one that has arrived and is synced, but is not yet in use.
type Snapshot struct {
	Checkpoint *wire.Checkpoint
	folder     string
	// archive is open until it is installed. That can take a second, for which Install would hold up the loop.
	archive *archive.Writer
	// sharesWith is nil unless it has added to a file of the replica's own, which was then at that change.
	sharesWith *tails
	since      uint64
}

// A receiver takes one snapshot.
type receiver struct {
	store *Store
	*Snapshot
	// received is what the folder has under each name. Those that are shared are also the replica's own.
	received map[string]stateFile
	shared   map[string]bool

	reindexer *archive.Reindexer
	indexing  errgroup.Group
	// ownIndexes says that it is sent none. Each of indexed is set once indexing has ended.
	ownIndexes bool
	indexed    []*archive.Listed
}

// ReceiveSnapshot gives tell what to pass to SendSnapshot, and reads what that wrote. The caller must Discard it.
// A bad snapshot or a broken connection is only an error. A failure of this replica's own disk also stops it.
func (s *Store) ReceiveSnapshot(r io.Reader, tell func(*wire.HeldFiles)) (*Snapshot, error) {
	snapshot := &Snapshot{}
	in := &receiver{store: s, Snapshot: snapshot, received: map[string]stateFile{}, shared: map[string]bool{}}
	err := in.receive(r, tell)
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

func (in *receiver) receive(r io.Reader, tell func(*wire.HeldFiles)) (err error) {
	if in.folder, err = os.MkdirTemp(in.store.path(transferFolder), "in"); err != nil {
		return err
	}
	held, err := in.shareFiles()
	if err != nil {
		return err
	}
	tell(held)
	in.indexing.SetLimit(maxIndexing)
	if err := errors.Join(in.unpack(tar.NewReader(remoteReader{r})), in.indexing.Wait()); err != nil {
		return err
	}
	for _, segment := range in.indexed {
		in.received[segment.Index().Name] = segment.Index()
	}
	if err := durable.SyncFolder(in.folder); err != nil {
		return err
	}
	return in.inspect()
}

func (in *receiver) unpack(stream *tar.Reader) error {
	for {
		header, err := stream.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case header.Typeflag != tar.TypeReg || !stateFileName.MatchString(header.Name):
			err = fmt.Errorf("a snapshot holds %q", header.Name)
		case header.PAXRecords[ownIndexRecord] != "":
			err = in.makeIndex(header.Name)
		default:
			err = in.receiveFile(header, stream)
		}
		if err != nil {
			return err
		}
	}
}

// makeIndex works beside the stream. It keeps the replica's own index of items that it has kept.
func (in *receiver) makeIndex(name string) error {
	items, segment := in.received[archive.ItemsOf(name)], new(archive.Listed)
	if in.ownIndexes = true; in.reindexer.Has(items) {
		return nil
	}
	if err := in.unshare(name); err != nil {
		return err
	}
	in.indexed = append(in.indexed, segment)
	in.indexing.Go(func() error {
		return unpanicked(func() (err error) {
			*segment, err = in.reindexer.Index(archiveFolder{in.store.fs, in.folder}, items)
			return err
		})
	})
	return nil
}

func (in *receiver) receiveFile(header *tar.Header, contents io.Reader) error {
	path, file := filepath.Join(in.folder, header.Name), stateFile{Name: header.Name}
	if header.PAXRecords[continuesRecord] != "" {
		file = in.received[header.Name]
	} else if err := in.unshare(header.Name); err != nil {
		return err
	}
	err := in.appendTo(path, &file, contents)
	if err == nil && filepath.Ext(path) == tableSuffix {
		err = errors.Join(in.store.checkTable(path), parityFS{in.store.fs}.protect(path))
	}
	in.received[header.Name] = file
	return err
}

// appendTo adds to what was received before, and syncs as it goes, at the archive's pace.
func (in *receiver) appendTo(path string, received *stateFile, contents io.Reader) error {
	opened, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var file archive.File = &archiveFile{file: opened}
	if in.shared[received.Name] {
		file, in.sharesWith = guardedFile{file, in}, &in.store.tails
	} else {
		err = errors.Join(os.Chmod(path, 0o600), os.Truncate(path, received.Bytes))
	}
	if err == nil {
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

// Install puts a snapshot in place of the state. It must be called WhileSound.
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
