package store

import (
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/sys/room"
)

// The log and Pebble's logs grow even in an idle cell, until they are used again. So each may have only a small
// part of a small disk, and together they fit in the room that a full one has left.
const (
	logShare      = 16
	memTableShare = 64
	reserveShare  = 8

	maxReserveBytes = 64 << 20
)

// measureDisk is a variable so that a test need not fill a disk.
var measureDisk = room.Of

// fitToDisk shrinks the log and Pebble's memory to suit the disk's size.
func (s *Store) fitToDisk() error {
	const minMemTableBytes = 256 << 10
	disk, err := measureDisk(s.Dir)
	s.KeepLogBytes = int(disk.Share(logShare, uint64(s.KeepLogBytes)))
	s.memTableBytes = max(disk.Share(memTableShare, maxMemTableBytes), minMemTableBytes)
	return err
}

// MeasureRoom follows an earlier reading. It counts the reserve as free, and fills that while there is room to spare.
func (s *Store) MeasureRoom(use room.Use, earlier room.Reading) (room.Reading, error) {
	disk, err := measureDisk(s.Dir)
	if err != nil {
		return earlier, err
	}
	disk.Free += s.reserve.Bytes()
	reading := disk.Judge(use, earlier)
	if reading.State != room.Full {
		_ = s.reserve.Fill(s.Dir, disk.Share(reserveShare, maxReserveBytes)) // Not every file system can keep one.
	}
	return reading, nil
}

// Use adds up the state's files, but for any that go meanwhile.
func (s *Store) Use() (use room.Use) {
	files, _ := os.ReadDir(s.path(stateFolder))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			if use.Stored += uint64(info.Size()); filepath.Ext(file.Name()) == tableSuffix {
				use.Rewritten += uint64(info.Size())
			}
		}
	}
	return use
}

// spendingFS lets a write that finds no room have some of the reserve.
type spendingFS struct {
	vfs.FS
	reserve *room.Reserve
}

func (fs spendingFS) Unwrap() vfs.FS { return fs.FS }

func (fs spendingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs spendingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs spendingFS) Rename(old, name string) error {
	return fs.reserve.Spend(func() error { return fs.FS.Rename(old, name) })
}

func (fs spendingFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := fs.reserve.Spend(func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return spendingFile{file, fs.reserve}, nil
}

type spendingFile struct {
	vfs.File
	reserve *room.Reserve
}

func (f spendingFile) Write(p []byte) (written int, err error) {
	err = f.reserve.Spend(func() error {
		more, err := f.File.Write(p[written:])
		written += more
		return err
	})
	return written, err
}

func (f spendingFile) WriteAt(p []byte, at int64) (written int, err error) {
	err = f.reserve.Spend(func() (err error) { written, err = f.File.WriteAt(p, at); return err })
	return written, err
}
