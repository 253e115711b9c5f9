package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// These are for a disk that is left in the folder of a machine which does not hold its name. Package succession says what becomes of it.

// erasingFolder is the log's name from the first step of an Erase.
const erasingFolder = "erasing"

// NameOn returns the id of the one of those names whose disk the folder has, or zero if it has no disk.
func NameOn(dir, deployment string, names []string) (id uint64, err error) {
	for i, name := range names {
		s := &Store{Options: Options{Dir: dir, Deployment: deployment, Name: name}}
		if _, err = s.readLabelOrMirror(); err == nil {
			return uint64(i + 1), nil
		} else if errors.Is(err, fs.ErrNotExist) && !s.exists(logFolder) {
			return 0, nil
		}
	}
	return 0, fmt.Errorf("%s has a disk that is of none of its cell's replicas: %w", dir, err)
}

// whileLocked is for a disk that is not open.
func whileLocked(options Options, do func(*Store) error) error {
	lock, err := durable.Lock(options.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	s := &Store{Options: options, fs: machineFS, marker: newMarker(options.MarkerDir, options.markerName())}
	return errors.Join(do(s), s.closeFiles(), s.marker.close())
}

// Leftover reads how far a disk had got, and needs no room on it. Its result holds even with an error.
func Leftover(options Options) (disk succession.Disk, err error) {
	options.Fail = func(err error) { panic(err) } // Pebble does nothing in the background, so readLeftover recovers.
	err = whileLocked(options, func(s *Store) (err error) {
		switch {
		case s.exists(divergedFile):
			disk.Diverged = true
		case s.exists(erasingFolder):
			disk.Last = &wire.Point{}
		case s.exists(damagedFile):
			disk.Damaged = true
		default:
			disk, err = s.readLeftover()
			disk.Damaged = errors.Is(err, replica.ErrDamaged)
		}
		return err
	})
	return disk, err
}

func (s *Store) readLeftover() (succession.Disk, error) {
	var saved replica.Saved
	if err := unpanicked(func() (err error) {
		if s.exists(logFolder) {
			if err := s.log.open(s.path(logFolder), 0, &saved); err != nil {
				return err
			}
		}
		// A snapshot may have been half installed.
		for _, folder := range []string{stateFolder, replacedFolder} {
			if s.exists(folder) {
				saved.Checkpoint, err = s.peekAtCheckpoint(s.path(folder))
				break
			}
		}
		return err
	}); err != nil {
		return succession.Disk{}, blame(err)
	}
	if saved.Head.GetBaseIndex() > saved.Checkpoint.GetIndex() {
		return succession.Disk{}, fmt.Errorf("%w: its log begins after its checkpoint", replica.ErrDamaged)
	}
	return saved.Leftover()
}

func (s *Store) peekAtCheckpoint(dir string) (_ *wire.Checkpoint, err error) {
	options := s.stateOptions()
	options.ReadOnly, options.DisableTableStats = true, true
	if s.state, err = s.openPebble(dir, options); errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, nil // Its replica stopped as it began the disk.
	} else if err != nil {
		return nil, err
	}
	return readCheckpoint(s.state)
}

// Erase deletes a disk, but none that was set aside beside it. The marker goes first and the label
// last, so that one which is half erased never passes for current, nor for empty.
func Erase(options Options) error { return whileLocked(options, (*Store).erase) }

func (s *Store) erase() error {
	if s.exists(divergedFile) {
		return fmt.Errorf("%s has diverged, so only an operator may delete it", s.Dir)
	}
	if err := errors.Join((&bootFile{path: s.marker.path}).remove(), (&bootFile{path: s.marker.path + actedSuffix}).remove()); err != nil {
		return err
	}
	if err := durable.Rename(s.path(logFolder), s.path(erasingFolder)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files, err := os.ReadDir(s.Dir)
	if err != nil {
		return err
	}
	last := []string{erasingFolder, labelFile}
	var names []string
	for _, file := range files {
		if name := file.Name(); !slices.Contains(besideDisk, name) && !slices.Contains(last, name) && !strings.HasPrefix(name, damagedFolder) {
			names = append(names, name)
		}
	}
	return s.remove(append(names, last...)...)
}

// SetAside moves a disk to where damaged ones are kept, and leaves the folder blank.
func SetAside(options Options) error {
	return whileLocked(options, func(s *Store) error {
		if err := s.setAside(fmt.Errorf("%w, or is a copy that was put back, and its name is another machine's", replica.ErrDamaged)); err != nil {
			return err
		}
		return s.erase()
	})
}
