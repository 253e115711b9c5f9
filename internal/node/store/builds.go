package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// A cell that loses power during an upgrade needs the build that it was running, which the upgrade has
// removed. So a replica keeps a copy of its executable. Nothing else is ever written to that folder: a
// snapshot replaces only the state.
const (
	buildsFolder = "builds"
	keptBuilds   = 3
)

// roomForCopies is how many copies must fit on the disk for one to be made. The room that the log and the
// state need comes first. It is a variable so that a test need not fill a disk.
var roomForCopies uint64 = 10

// BuildName spells a build as logs and files do.
func BuildName(build uint64) string { return fmt.Sprintf("%016x", build) }

// HashBuild returns the build that an executable is.
func HashBuild(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	hash := xxhash.New()
	_, err = io.Copy(hash, file)
	return hash.Sum64(), err
}

// checkCopy fails unless the file is that build, and may be executed where it lies.
func checkCopy(path string, build uint64) error {
	found, err := HashBuild(path)
	if err != nil {
		return err
	}
	if found != build {
		return fmt.Errorf("%s is damaged", path)
	}
	if err := unix.Access(path, unix.X_OK); err != nil {
		return fmt.Errorf("%s may not be executed, as on a disk that is mounted noexec: %w", path, err)
	}
	return nil
}

// KeepBuild copies the executable, and drops the copies that have not run for longest. It syncs nothing.
// The copy is not needed until the next upgrade, and one that a power cut has torn fails its hash.
func (s *Store) KeepBuild(build uint64, executable string) error {
	if err := os.MkdirAll(s.path(buildsFolder), 0o700); err != nil {
		return err
	}
	if err := s.dropOldBuilds(BuildName(build)); err != nil {
		return err
	}
	path := s.path(buildsFolder, BuildName(build))
	if checkCopy(path, build) == nil {
		return os.Chtimes(path, time.Now(), time.Now())
	}
	err := os.RemoveAll(path)
	if err == nil {
		err = s.copyExecutable(executable, path)
	}
	if err == nil {
		err = checkCopy(path, build)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(path))
	}
	return nil
}

func (s *Store) copyExecutable(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	disk, err := measureDisk(s.Dir)
	if err != nil {
		return err
	}
	if disk.Free/roomForCopies < uint64(info.Size()) {
		return fmt.Errorf("the disk has only %d MiB free", disk.Free>>20)
	}
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o700)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}

func (s *Store) dropOldBuilds(running string) error {
	entries, err := os.ReadDir(s.path(buildsFolder))
	var others []os.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && entry.Name() != running {
			others = append(others, info)
		}
	}
	slices.SortFunc(others, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range others[min(len(others), keptBuilds-1):] {
		err = errors.Join(err, os.Remove(s.path(buildsFolder, info.Name())))
	}
	return err
}

// FallBack returns the path of the build's copy, for a replica that waits for it after that entry. It does
// so only once for an entry, since a copy that hangs there would keep a mended build from ever running.
func (s *Store) FallBack(build, applied uint64) (path string, err error) {
	path = s.path(buildsFolder, BuildName(build))
	switch err := checkCopy(path, build); {
	case err != nil:
		return "", err
	case s.marker.boot == nil:
		return "", errors.New("no marker can be kept here, so the attempt could not be remembered")
	case slices.Equal(s.marker.readNote(fallBackSuffix, 2), []uint64{build, applied}):
		return "", fmt.Errorf("%s has been tried at this entry, and got no further", path)
	}
	if err := s.marker.makeFolder(); err != nil {
		return "", err
	}
	return path, os.WriteFile(s.marker.path+fallBackSuffix, s.marker.encodeNote(build, applied), 0o600)
}
