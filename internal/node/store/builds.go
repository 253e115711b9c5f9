package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A cell that loses power during an upgrade needs the build that it was running, which the upgrade has
// removed. So a replica keeps a copy of its executable. Nothing else is ever written to that folder: a
// snapshot replaces only the state.
const (
	buildsFolder = "builds"
	keptBuilds   = 3
)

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

// keptBuild returns the path of a build's copy, and whether a whole one is there.
func (s *Store) keptBuild(build uint64) (path string, whole bool) {
	path = s.path(buildsFolder, BuildName(build))
	found, err := HashBuild(path)
	return path, err == nil && found == build
}

// KeepBuild copies the executable, and drops the copies that have not run for longest. It syncs nothing.
// The copy is not needed until the next upgrade, and one that a power cut has torn fails its hash.
func (s *Store) KeepBuild(build uint64, executable string) error {
	if err := os.MkdirAll(s.path(buildsFolder), 0o700); err != nil {
		return err
	}
	path, whole := s.keptBuild(build)
	if !whole {
		if err := copyExecutable(executable, path); err != nil {
			return errors.Join(err, os.RemoveAll(path))
		}
	}
	if err := os.Chtimes(path, time.Now(), time.Now()); err != nil {
		return err
	}
	return s.dropOldBuilds(BuildName(build))
}

func copyExecutable(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o700)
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
	path, whole := s.keptBuild(build)
	switch {
	case !whole:
		return "", fmt.Errorf("%s is missing, or is not that build", path)
	case s.marker.boot == nil:
		return "", errors.New("no marker can be kept here, so the attempt could not be remembered")
	case slices.Equal(s.marker.readNote(fallBackSuffix, 2), []uint64{build, applied}):
		return "", fmt.Errorf("%s has been tried at this entry, and got no further", path)
	}
	return path, os.WriteFile(s.marker.path+fallBackSuffix, s.marker.encodeNote(build, applied), 0o600)
}
