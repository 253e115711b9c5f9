package store

import (
	"errors"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stoppingFS makes every failure of the machine fatal at once. Left to itself, Pebble may panic as it
// cleans up after one, and a panic while opening a disk passes for damage. Several machines can share
// such a failure, and their disks would be set aside together.
//
// Pebble is still told that a file is missing or exists, which it asks on purpose, and that a link
// can't be made, since it then copies. Once it is open, it is also told of a failed read and of a lack
// of descriptors. It passes those on to the caller, who may have nobody else to end its wait.
type stoppingFS struct {
	vfs.FS
	logger pebbleLogger
	open   *atomic.Bool
	// readOnly says that Pebble starts no work in the background, so a lack of descriptors is always safe.
	readOnly bool
}

func (fs stoppingFS) Unwrap() vfs.FS { return fs.FS }

func (fs stoppingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, fs.screenRead(err)
	}
	return stoppingFile{file, fs}, nil
}

func (fs stoppingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.watch(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs stoppingFS) OpenDir(name string) (vfs.File, error) { return fs.watch(fs.FS.OpenDir(name)) }

func (fs stoppingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.watch(fs.FS.Create(name, category))
}

func (fs stoppingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.watch(fs.FS.ReuseForWrite(old, name, category))
}

func (fs stoppingFS) Rename(old, name string) error { return fs.screen(fs.FS.Rename(old, name)) }

func (fs stoppingFS) Remove(name string) error { return fs.screen(fs.FS.Remove(name)) }

func (fs stoppingFS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.screen(fs.FS.MkdirAll(dir, mode))
}

func (fs stoppingFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	return names, fs.screen(err)
}

func (fs stoppingFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(name)
	return info, fs.screen(err)
}

func (fs stoppingFS) watch(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, fs.screen(err)
	}
	return stoppingFile{file, fs}, nil
}

// screen returns only the errors that Pebble may see.
func (fs stoppingFS) screen(err error) error {
	if machineFailed(err) && !errors.Is(err, os.ErrExist) && !(isShortage(err) && (fs.open.Load() || fs.readOnly)) {
		return fs.must(err)
	}
	return err
}

func (fs stoppingFS) screenRead(err error) error {
	if fs.open.Load() {
		return err
	}
	return fs.screen(err)
}

// must returns only if there was no error.
func (fs stoppingFS) must(err error) error {
	if err != nil {
		fs.logger.Fatalf("%w", err)
	}
	return nil
}

type stoppingFile struct {
	vfs.File
	fs stoppingFS
}

func (f stoppingFile) Sync() error { return f.fs.must(f.File.Sync()) }

func (f stoppingFile) SyncData() error { return f.fs.must(f.File.SyncData()) }

func (f stoppingFile) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, f.fs.must(err)
}

func (f stoppingFile) Write(p []byte) (written int, err error) {
	written, err = f.File.Write(p)
	return written, f.fs.must(err)
}

func (f stoppingFile) Read(p []byte) (read int, err error) {
	read, err = f.File.Read(p)
	return read, f.fs.screenRead(err)
}

func (f stoppingFile) ReadAt(p []byte, offset int64) (read int, err error) {
	read, err = f.File.ReadAt(p, offset)
	return read, f.fs.screenRead(err)
}

func (f stoppingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fs.screenRead(err)
}

func (f stoppingFile) Close() error { return f.fs.screen(f.File.Close()) }
