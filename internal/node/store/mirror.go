package store

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"larchfield.example/unidose/internal/core/archive"
)

// Pebble's logs and manifests keep growing, so they have no parity, and no peer has the same ones.
// Each has a mirror beside it, as the label has. That gets only what the file itself has synced.
const mirrorSuffix = ".mirror"

const (
	manifestPrefix = "MANIFEST-"
	optionsPrefix  = "OPTIONS-"
)

func isManifest(name string) bool {
	return strings.HasPrefix(name, manifestPrefix) && !strings.HasSuffix(name, mirrorSuffix)
}

// mirrorFS keeps the mirrors of one folder, and so none in a snapshot that is made of it.
type mirrorFS struct {
	vfs.FS
	dir string
}

func (m mirrorFS) Unwrap() vfs.FS { return m.FS }

func (m mirrorFS) hasMirror(path string) bool {
	name := filepath.Base(path)
	if path != m.PathJoin(m.dir, name) {
		return false
	}
	_, _, isLog := wal.ParseLogFilename(name)
	return isLog || isManifest(name)
}

func (m mirrorFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	if err != nil || !m.hasMirror(path) {
		return file, err
	}
	mirror, err := m.FS.Create(path+mirrorSuffix, category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &mirroredFile{File: file, mirror: mirror}, nil
}

func (m mirrorFS) Remove(path string) error {
	if m.hasMirror(path) {
		if err := m.FS.Remove(path + mirrorSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return m.FS.Remove(path)
}

type mirroredFile struct {
	vfs.File
	mirror   vfs.File
	unsynced bytes.Buffer
}

func (f *mirroredFile) Write(p []byte) (int, error) {
	f.unsynced.Write(p) // It comes first, since a vfs.File may change what it is given.
	return f.File.Write(p)
}

func (f *mirroredFile) Sync() error { return f.syncBoth(f.File.Sync) }

func (f *mirroredFile) SyncData() error { return f.syncBoth(f.File.SyncData) }

func (f *mirroredFile) syncBoth(syncFile func() error) error {
	if err := syncFile(); err != nil || f.unsynced.Len() == 0 {
		return err
	}
	if _, err := f.unsynced.WriteTo(f.mirror); err != nil {
		return err
	}
	return f.mirror.SyncData()
}

func (f *mirroredFile) Close() error { return errors.Join(f.File.Close(), f.mirror.Close()) }

// mendFromMirrors comes before Pebble opens the state, since that may take damage for a torn write, and drop all that follows.
func (s *Store) mendFromMirrors() error {
	names, err := s.fs.List(s.path(stateFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if file, isMirror := strings.CutSuffix(name, mirrorSuffix); isMirror {
			err = errors.Join(err, s.mendFromMirror(file))
		} else if strings.HasPrefix(name, optionsPrefix) { // Pebble needs none, but refuses one that is damaged.
			err = errors.Join(err, os.Remove(s.path(stateFolder, name)))
		}
	}
	return err
}

func (s *Store) mendFromMirror(name string) error {
	path := s.path(stateFolder, name)
	own, _, ownErr := readSalvaged(s.fs, path)
	mirror, _, mirrorErr := readSalvaged(s.fs, path+mirrorSuffix)
	if machineFailed(ownErr) || mirrorErr != nil {
		return errors.Join(ownErr, mirrorErr)
	}
	mended := splice(name, own, mirror)
	if bytes.Equal(mended, own) {
		return nil
	}
	if err := s.replaceFile(name, func(draft archive.File) error {
		_, err := draft.WriteAt(mended, 0)
		return errors.Join(err, draft.Sync())
	}); err != nil {
		return err
	}
	if ownErr == nil { // Otherwise a build that keeps no mirrors may have deleted it, as Pebble now will again.
		s.noteMended(errors.New(name + " lacked what its mirror has"))
	}
	return nil
}

// splice reads on in the other copy wherever one is broken.
func splice(name string, own, mirror []byte) []byte {
	best, sound := own, soundBytes(name, own)
	for next, other := mirror, own; sound < len(next); next, other = other, next {
		tried := slices.Concat(best[:sound], next[sound:])
		further := soundBytes(name, tried)
		if further <= sound {
			break
		}
		best, sound = tried, further
	}
	return best
}

// soundBytes returns where the last whole record ends, of those before any that is broken.
func soundBytes(name string, contents []byte) (end int) {
	number, _, _ := wal.ParseLogFilename(name) // A manifest's records carry none.
	records := withFileNumber(record.NewReader, bytes.NewReader(contents), number)
	for {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return end
		}
		end = int(records.Offset())
	}
}

// withFileNumber is needed because Pebble does not export the type of that number.
func withFileNumber[N ~uint64](newReader func(io.Reader, N) *record.Reader, file io.Reader, number wal.NumWAL) *record.Reader {
	return newReader(file, N(number))
}
