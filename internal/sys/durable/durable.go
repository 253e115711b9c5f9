// Package durable changes files so that a power cut leaves the old or the new.
package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Create writes a file and syncs it, but not its folder.
func Create(path string, contents io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contents)
	return errors.Join(err, file.Sync(), file.Close())
}

// Replace puts a file in place atomically.
func Replace(path string, contents io.Reader) error {
	if err := Create(path+".new", contents); err != nil {
		return err
	}
	return Rename(path+".new", path)
}

// Rename renames a file or a folder, and syncs the folder that it is now in.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(to))
}

// SyncFolder makes a folder's list of files durable.
func SyncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Lock makes a folder if need be, and keeps other processes out of it until the
// lock is closed.
func Lock(path string) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		folder.Close()
		return nil, &os.PathError{Op: "another process is using", Path: path, Err: err}
	}
	return lock{folder}, nil
}

type lock struct{ folder *os.File }

// Close unlocks first. A child that has been forked and has not yet started its
// program shares the descriptor, and would otherwise keep the lock that long.
func (l lock) Close() error {
	return errors.Join(unix.Flock(int(l.folder.Fd()), unix.LOCK_UN), l.folder.Close())
}
