package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"larchfield.example/unidose/internal/node/migrate"
	"larchfield.example/unidose/internal/sys/room"
)

// Examine returns a disk's format, and fails if this build would not take the disk even after a clean stop.
// It only reads, so the disk's replica may be running. It fails with fs.ErrNotExist if there is no disk.
func Examine(options Options) (format int, err error) {
	s := &Store{Options: options}
	if format, err = s.readLabelOrMirror(); err != nil {
		return 0, err
	}
	for _, note := range []string{damagedFile, divergedFile, restoringFile} {
		if s.exists(note) {
			return format, fmt.Errorf("%s is there, so the build that wrote this disk must see to it first", s.path(note))
		}
	}
	switch {
	case format == migrate.Format:
		return format, nil
	case migrate.Knows(format):
		return format, s.checkRoomToConvert(format)
	}
	return format, s.refuseFormat(format)
}

func (s *Store) checkRoomToConvert(format int) error {
	files, err := os.ReadDir(s.path(stateFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	needed := int64(reservedSegments(s.KeepLogBytes)) * segmentBytes
	for _, file := range files {
		info, err := file.Info()
		if err != nil {
			continue // Its replica has just deleted it.
		}
		if !migrate.HasArchive(format) || !isLinked(file.Name()) {
			needed += info.Size() * 3 / 2
		}
	}
	disk, err := measureDisk(s.Dir)
	if err == nil && disk.Free < uint64(needed) {
		return fmt.Errorf("to convert %s takes %d MiB, and only %d are free", s.Dir, needed>>20+1, disk.Free>>20)
	}
	if reading := disk.Judge(s.Use(), room.Reading{}); err == nil && reading.State == room.Full {
		return fmt.Errorf("%s would have no room for new tasks: that takes %d MiB, and only %d are free", s.Dir, reading.SpareBytes>>20+1, disk.Free>>20)
	}
	return err
}
