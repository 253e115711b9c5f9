//go:build !portable

package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncData makes a file's contents durable. It is quicker than Sync, because it does
// not wait for the time of the file's last change to be written.
func SyncData(file *os.File) error {
	err := unix.Fdatasync(int(file.Fd()))
	for err == unix.EINTR {
		err = unix.Fdatasync(int(file.Fd()))
	}
	if err != nil {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}
