package store_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/node/store"
)

// A badSectorFS fails each read that takes in the first byte of one file. A file that replaces it is sound.
type badSectorFS struct {
	vfs.FS
	bad os.FileInfo
}

func (fs badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if info, _ := os.Stat(path); err == nil && os.SameFile(info, fs.bad) {
		return badSectorFile{file, path}, nil
	}
	return file, err
}

type badSectorFile struct {
	vfs.File
	path string
}

func (f badSectorFile) ReadAt(into []byte, at int64) (int, error) {
	if at == 0 {
		return 0, &os.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(into, at)
}

// meetBadSector ends as a replica does whose snapshot can't read the start of that file.
func (d watchedDisk) meetBadSector(t *testing.T, path string) {
	t.Helper()
	info, err := os.Stat(path)
	must(t, errors.Join(err, os.Link(path, filepath.Join(t.TempDir(), "held")))) // No other file then gets its number.
	fs := badSectorFS{vfs.Default, info}
	store.OpenOn(t, fs)
	d.UseFS(fs)
	if err := d.SendSnapshot(io.Discard); !errors.Is(d.stopped(), syscall.EIO) {
		t.Fatalf("the bad sector of %s did not stop the sender: %v", path, err)
	} else {
		must(t, d.Condemn(err))
	}
}

func TestABlockThatCannotBeReadIsMended(t *testing.T) {
	for _, kind := range []string{"*.sst", "*.items", "*.index"} {
		t.Run(kind, func(t *testing.T) {
			d, _ := newMendingDisk(t, func(sound []byte) []byte { return sound })
			d.meetBadSector(t, d.newest(kind))
			if d.reopen(); d.saved.SetAside || !d.Mended() {
				t.Fatal("it was not mended")
			}
			must(t, errors.Join(d.SendSnapshot(io.Discard), holds(d, steady(5))))
		})
	}
}

func TestNoDiskIsSetAsideForABlockThatCannotBeRead(t *testing.T) {
	d, _ := newMendingDisk(t, emptied)
	d.meetBadSector(t, d.recordSegments()[0])
	if err := d.open(); err == nil || !strings.Contains(err.Error(), "input/output error") {
		t.Fatalf("with no sound copy, it started with %v", err)
	}
	store.OpenOn(t, vfs.Default)
	if d.reopen(); d.saved.SetAside {
		t.Fatal("it was set aside")
	}
	must(t, holds(d, steady(5)))
}
