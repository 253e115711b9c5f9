package chaos

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchfield.example/unidose/internal/sys/sleep"
)

func (s *strike) disk(name string) string {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.Name == name })].Data
}

// The marker is left in place by every fault here, to be caught out by the disk.
func wipe(s *strike) error {
	return s.outage(s.Cluster.Kill, func(name string) error {
		return errors.Join(os.RemoveAll(s.disk(name)), s.start(name))
	})
}

// rollBack lets the targets run on from a copy of their disks, and then puts the
// copy back. Half the time the copy is instead that of an earlier rollback.
func rollBack(s *strike) error {
	copyOf := func(name string) string { return filepath.Join(s.machine(name), "old-disk") }
	keepCopy := func(name string) error {
		if _, err := os.Stat(copyOf(name)); err == nil && s.random.IntN(2) == 0 {
			return nil
		}
		return s.whileDown(name, func() error { return replaceFolder(copyOf(name), s.disk(name)) })
	}
	return s.outage(keepCopy, func(name string) error {
		return s.whileDown(name, func() error { return replaceFolder(s.disk(name), copyOf(name)) })
	})
}

func (s *strike) whileDown(name string, work func() error) error {
	if err := s.Cluster.Kill(name); err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	return s.start(name)
}

func replaceFolder(folder, source string) error {
	if err := os.RemoveAll(folder); err != nil {
		return err
	}
	return os.CopyFS(folder, os.DirFS(source))
}

// corruptionTrial is how long a replica runs on damage that it hasn't noticed.
const corruptionTrial = 3 * time.Second

// corrupt damages one file. The replica may stop when it finds that, and is then
// started again as a service manager would. If it has not set the disk aside by
// the end, the disk is replaced: otherwise it could be lost at any later time,
// as the third of its cell.
func corrupt(s *strike) error {
	name := s.targets[0].Name
	setAside := filepath.Join(s.disk(name), "damaged")
	s.corrupted.Store(name, true)
	defer s.corrupted.Delete(name)
	err := s.whileDown(name, func() error { return errors.Join(os.RemoveAll(setAside), s.damageFile(s.disk(name))) })
	for until := time.Now().Add(s.lasts + corruptionTrial); err == nil && time.Now().Before(until) && sleep.For(s.raging, pollGap); {
		if _, err := os.Stat(filepath.Join(setAside, "DAMAGED")); err == nil {
			s.Logf("%s has set its disk aside", name)
			return nil
		}
		if s.Cluster.PID(name) == 0 {
			err = s.start(name)
		}
	}
	if err != nil {
		return err
	}
	_ = s.Cluster.Kill(name) // It may just have stopped.
	return errors.Join(os.RemoveAll(s.disk(name)), s.start(name))
}

// writtenBytes leaves out the zeros that a new log reserves. They are most of a
// young disk, and to damage them would test nothing.
func writtenBytes(contents []byte) int { return len(bytes.TrimRight(contents, "\x00")) }

func (s *strike) damageFile(disk string) error {
	var paths []string
	err := filepath.WalkDir(disk, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "builds" {
			return fs.SkipDir // A running cell never reads them, so to damage one would test nothing.
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		contents, err := os.ReadFile(path)
		if writtenBytes(contents) > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return err
	}
	path := oneOf(s.random, paths...)
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	at := s.random.IntN(writtenBytes(contents))
	how := oneOf(s.random, "flipping a bit of", "zeroing a sector of", "truncating", "removing")
	s.Logf("%s %s (byte %d of %d)", how, path, at, len(contents))
	switch how {
	case "flipping a bit of":
		contents[at] ^= 1 << s.random.IntN(8)
	case "zeroing a sector of":
		clear(contents[at:min(at+4096, len(contents))])
	case "truncating":
		contents = contents[:at]
	default:
		return os.Remove(path)
	}
	return os.WriteFile(path, contents, 0o600)
}
