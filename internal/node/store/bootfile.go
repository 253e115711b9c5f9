package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
)

// A bootFile is a small file in the markers' folder, which is overwritten in place and never synced.
// Cleaners visit such folders, so each write makes sure that the file is still there.
type bootFile struct {
	path string
	// file is nil until the first write, and opened tells it from any other at the path.
	file   *os.File
	opened fs.FileInfo
	warned bool
}

// overwrite must be given the same length each time. Unless it fails, the path then has these
// contents or no file, and so never earlier contents.
func (f *bootFile) overwrite(contents []byte) error {
	if f.isInPlace() {
		_, err := f.file.WriteAt(contents, 0)
		return err
	}
	if f.file != nil {
		slog.Warn("something has removed a file from marker_dir, so it is made again", "path", f.path)
		if err := f.remove(); err != nil {
			return err
		}
	}
	err := f.open(contents)
	if err == nil {
		f.warned = false
		return nil
	}
	if !f.warned {
		f.warned = true
		slog.Warn("a file can't be kept in marker_dir, so a restart may need three trusted peers or all four", "error", err)
	}
	return f.remove()
}

func (f *bootFile) isInPlace() bool {
	if f.file == nil {
		return false
	}
	found, err := os.Stat(f.path)
	return err == nil && os.SameFile(found, f.opened)
}

// open does not empty the file of an earlier start, since a crash just then would leave no marker.
func (f *bootFile) open(contents []byte) (err error) {
	if err := f.makeFolder(); err != nil {
		return err
	}
	if f.file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return err
	}
	if f.opened, err = f.file.Stat(); err != nil {
		return err
	}
	_, err = f.file.WriteAt(contents, 0)
	return err
}

func (f *bootFile) makeFolder() error { return os.MkdirAll(filepath.Dir(f.path), 0o700) }

func (f *bootFile) remove() error {
	if err := os.Remove(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	if f.file == nil {
		return nil
	}
	return errors.Join(f.file.Truncate(0), f.close()) // It may only have been moved, and could be moved back.
}

func (f *bootFile) close() error { return closeIfOpen(&f.file) }
