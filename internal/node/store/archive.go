package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/sys/garbage"
)

// The archive's files lie beside Pebble's. Its manifest is in Pebble, and changes in the checkpoint's
// own batch. A file is synced before that names it, and removed only after that has ceased to.
var manifestKey = []byte("\x00manifest")

// segmentItems is a variable so that a test can fill many segments.
var segmentItems = archive.SegmentItems

// openArchive leaves one that came open with a snapshot.
func (s *Store) openArchive(dir string) error {
	manifest, err := get(s.state, manifestKey)
	if err == nil && s.archive == nil {
		s.archive, err = s.openArchiveIn(dir, manifest)
	}
	if err == nil {
		s.publish(s.archive.Version())
	}
	return err
}

func (s *Store) openArchiveIn(dir string, manifest []byte) (*archive.Writer, error) {
	options := archive.Options{Folder: archiveFolder{s.fs, dir}, SegmentItems: segmentItems}
	if err := binary.Read(rand.Reader, binary.BigEndian, &options.Secret); err != nil {
		return nil, err
	}
	return archive.Open(options, manifest)
}

// publish has readers go by that version from now on.
func (s *Store) publish(version *archive.Version) {
	bytes := version.IndexBytes()
	if before := s.version.Swap(version); before != nil {
		bytes -= before.IndexBytes()
	}
	garbage.Exempt(bytes)
}

// Archive implements engine.Disk.
func (s *Store) Archive() *archive.Version { return s.version.Load() }

// archiveFiles lists those that a state needs.
func archiveFiles(state *pebble.DB) ([]archive.FileStart, error) {
	manifest, err := get(state, manifestKey)
	if err != nil {
		return nil, err
	}
	return archive.FilesOf(manifest)
}

// An archiveFolder is an archive.Folder.
type archiveFolder struct {
	fs  vfs.FS
	dir string
}

func (f archiveFolder) Open(name string) (archive.File, error) {
	path := f.fs.PathJoin(f.dir, name)
	if _, err := f.fs.Stat(path); err != nil { // To open it would make it.
		return nil, err
	}
	file, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &archiveFile{file: file}, nil
}

func (f archiveFolder) Create(name string) (archive.File, error) {
	folder, err := f.fs.OpenDir(f.dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	file, err := f.fs.Create(f.fs.PathJoin(f.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := folder.Sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &archiveFile{file: file}, nil
}

func (f archiveFolder) Remove(name string) error { return f.fs.Remove(f.fs.PathJoin(f.dir, name)) }

func (f archiveFolder) List() ([]string, error) { return f.fs.List(f.dir) }

func (archiveFolder) Blame(err error) error {
	if errors.Is(err, ErrReplaced) {
		return ErrReplaced
	}
	return blame(err)
}

// An archiveFile is an archive.File.
type archiveFile struct {
	file     vfs.File
	closed   atomic.Bool
	unsynced int
	// restUntil is as long after the last sync as that took.
	restUntil time.Time
}

// ReadAt keeps a file that was closed under its reader from passing for a damaged one.
func (f *archiveFile) ReadAt(into []byte, at int64) (int, error) {
	read, err := f.file.ReadAt(into, at)
	if err != nil && f.closed.Load() {
		err = ErrReplaced
	}
	return read, err
}

// WriteAt syncs as it goes. One large sync would hold up any log that shares the disk. But it
// rests between them, or a disk whose every sync is slow would fall behind without end.
func (f *archiveFile) WriteAt(more []byte, at int64) (int, error) {
	const syncBytes = 2 << 20
	written, err := f.file.WriteAt(more, at)
	if f.unsynced += written; err == nil && f.unsynced >= syncBytes && !time.Now().Before(f.restUntil) {
		err = f.Sync()
	}
	return written, err
}

func (f *archiveFile) Sync() error {
	began := time.Now()
	err := f.file.SyncData()
	f.unsynced, f.restUntil = 0, time.Now().Add(time.Since(began))
	return err
}

func (f *archiveFile) Close() error {
	f.closed.Store(true)
	return f.file.Close()
}
