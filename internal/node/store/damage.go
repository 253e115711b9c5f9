package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/sys/durable"
)

// blame wraps an error in ErrDamaged, unless the machine or the build is at fault. A full
// disk or a wrong permission is no reason to set data aside. Nor are bytes that pass
// their checksum and can't be decoded, since all five replicas may hold the same ones.
func blame(err error) error {
	switch {
	case err == nil, machineFailed(err), errors.Is(err, replica.ErrUndecodable):
		return err
	case errors.Is(err, replica.ErrDamaged), errors.Is(err, errLeftDamaged):
		return err
	}
	return fmt.Errorf("%w: %w", replica.ErrDamaged, err)
}

// machineFailed reports whether the system refused something, other than for want of the file or for a bad block.
func machineFailed(err error) bool {
	_, refused := errors.AsType[syscall.Errno](err)
	return refused && !errors.Is(err, fs.ErrNotExist) && !isBadBlock(err)
}

// isShortage reports a lack of descriptors or of hard links. That only fails a snapshot. It says nothing
// against the files, and if it stopped a sender, one follower that lags would stop each leader in turn.
func isShortage(err error) bool {
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case syscall.EMFILE, syscall.ENFILE:
		return true
	case syscall.EPERM, syscall.EXDEV, syscall.EMLINK, syscall.ENOTSUP, syscall.ENOSYS:
		_, linking := errors.AsType[*os.LinkError](err)
		return linking
	}
	return false
}

// setAside moves everything into one folder. The note of the damage goes last, so
// after a crash half way the next start finds it and moves the rest.
func (s *Store) setAside(why error) error {
	if !s.exists(damagedFile) {
		if err := s.Condemn(why); err != nil {
			return err
		}
	}
	if err := errors.Join(s.marker.write(nil), s.keepEarlierDamage(), os.MkdirAll(s.path(damagedFolder), 0o700)); err != nil {
		return err
	}
	for _, name := range []string{logFolder, stateFolder, replacedFolder, labelFile, labelMirror, lastingFile, damagedFile} {
		if err := os.Rename(s.path(name), s.path(damagedFolder, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(durable.SyncFolder(s.path(damagedFolder)), durable.SyncFolder(s.Dir))
}

// keepEarlierDamage renames a disk that was set aside before. If its replica never caught
// up it may hold the last copy of a task, so only a person deletes it.
func (s *Store) keepEarlierDamage() error {
	if !s.exists(damagedFolder, damagedFile) {
		return nil
	}
	for number := 1; ; number++ {
		if name := fmt.Sprint(damagedFolder, ".", number); !s.exists(name) {
			return durable.Rename(s.path(damagedFolder), s.path(name))
		}
	}
}

// KeepsDamaged reports whether a disk that was set aside is still there. It may be called from any goroutine.
func (s *Store) KeepsDamaged() bool {
	kept, _ := fs.Glob(os.DirFS(s.Dir), damagedFolder+"*") // The pattern is sound.
	return len(kept) > 0
}

func (s *Store) exists(name ...string) bool {
	_, err := os.Stat(s.path(name...))
	return err == nil
}

// Condemn leaves a note on a disk that has proved damaged or diverged, so that it is not
// used again. It does nothing for any other reason to stop.
func (s *Store) Condemn(why error) error {
	switch {
	case errors.Is(why, replica.ErrDiverged):
		return durable.Replace(s.path(divergedFile), strings.NewReader(why.Error()))
	case errors.Is(why, replica.ErrDamaged):
		return durable.Replace(s.path(damagedFile), strings.NewReader(why.Error()))
	}
	return nil
}
