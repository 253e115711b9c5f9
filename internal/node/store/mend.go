package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/internal/sys/parity"
)

// Damage may lie unread on every disk of a cell, so no replica can afford to give up its disk for a bad block.
// It mends the file as it starts, and is then as if it had only crashed. Items and entries come from peers,
// an index from its items, a table from its parity, and the rest from mirrors. A file is replaced only by one that has passed its check.

// A Borrower calls mend with the peers' copies of a file, until that returns anything
// but archive.ErrUnmended, or waiting is of no more use. It then returns the last error.
type Borrower func(file string, mend func(copies []io.ReaderAt) error) error

// errLeftDamaged wraps a Borrower's own failure, which is no reason to give up a disk.
var errLeftDamaged = errors.New("the disk has yet to be mended")

// loadMending is load, until what it finds wrong can't be mended.
func (s *Store) loadMending() (replica.Saved, error) {
	var met []string
	for {
		saved, why := s.load()
		if !errors.Is(why, replica.ErrDamaged) || s.Borrow == nil || slices.Contains(met, why.Error()) {
			return saved, why
		}
		met = append(met, why.Error())
		if err := s.closeFiles(); err != nil {
			return saved, err
		}
		switch cured, err := s.mend(why.Error()); {
		case errors.Is(err, errLeftDamaged), machineFailed(err):
			return saved, err
		case err != nil || !cured:
			return saved, errors.Join(why, err)
		}
		if err := errors.Join(os.RemoveAll(s.path(damagedFile)), durable.SyncFolder(s.Dir)); err != nil {
			return saved, err
		}
		s.noteMended(why)
	}
}

func (s *Store) noteMended(damage error) {
	s.mended = true
	slog.Warn("mended the disk; check its hardware", "damage", damage)
}

// mend reports whether the text blames any table or segment, or Pebble's other files, which inspect checks again.
// Each such file is then sound, or no longer part of the state.
func (s *Store) mend(why string) (cured bool, err error) {
	if err := s.checkLabel(); err != nil {
		return false, err
	}
	if err := s.undoTransfers(); err != nil {
		return false, err
	}
	if err := s.mendFromMirrors(); err != nil {
		return false, err
	}
	if cured, err = s.mendTables(why); err != nil {
		return false, err
	}
	_, manifest, err := s.inspect(s.path(stateFolder), true)
	if err != nil {
		return false, err
	}
	segments, err := archive.NamedIn(why, manifest)
	for _, segment := range segments {
		if err := s.mendSegment(segment); err != nil {
			return false, fmt.Errorf("mending %s: %w", segment.Items().Name, err)
		}
	}
	return cured || strings.Contains(why, freezing) || tableOrSegment.MatchString(why), err
}

var (
	// fileNumber is how Pebble names a table in an error, and tableOrSegment how the store names either.
	fileNumber     = regexp.MustCompile(`\b\d{6,}\b`)
	tableOrSegment = regexp.MustCompile(fmt.Sprintf(`\b(\d{6,}\%s|(%s|%s)-[0-9a-f]{16})\b`, tableSuffix, archive.Records, archive.Entries))
)

// mendTables checks them all, since any may have the manifest.
func (s *Store) mendTables(why string) (blamed bool, err error) {
	files, err := os.ReadDir(s.path(stateFolder))
	for _, file := range files {
		number, isTable := strings.CutSuffix(file.Name(), tableSuffix)
		if !isTable {
			continue
		}
		named := slices.Contains(fileNumber.FindAllString(why, -1), number)
		// A crash may leave a torn table, which Pebble will drop.
		if err := s.mendTable(file.Name()); err != nil && (named || machineFailed(err)) {
			return false, fmt.Errorf("mending %s: %w", file.Name(), err)
		}
		blamed = blamed || named
	}
	return blamed, err
}

func (s *Store) mendTable(name string) error {
	path := s.path(stateFolder, name)
	if err := s.checkTable(path); err == nil || machineFailed(err) {
		return err
	}
	kept, err := os.ReadFile(path + paritySuffix)
	if err != nil {
		return err
	}
	table, _, err := readSalvaged(s.fs, path)
	if err != nil {
		return err
	}
	mended, err := parity.Mend(table, kept)
	if err != nil {
		return err
	}
	return s.replaceFile(name, func(draft archive.File) error {
		_, err := draft.WriteAt(mended, 0)
		return errors.Join(err, draft.Sync(), s.checkTable(s.path(transferFolder, name)))
	})
}

func (s *Store) mendSegment(segment archive.Listed) error {
	if err := s.mendUnlessSound(segment.Items(), func() error { return s.mendItems(segment) }); err != nil {
		return err
	}
	return s.mendUnlessSound(segment.Index(), func() error {
		items, err := os.Open(s.path(stateFolder, segment.Items().Name))
		if err != nil {
			return err
		}
		defer items.Close()
		return s.replaceFile(segment.Index().Name, func(draft archive.File) error { return segment.MendIndex(draft, items) })
	})
}

func (s *Store) mendUnlessSound(file stateFile, mend func() error) error {
	found := stateFile{Name: file.Name}
	if _, err := io.Copy(&found, io.NewSectionReader(s.file(file.Name), 0, file.Bytes)); machineFailed(err) || found == file {
		return err
	}
	return mend()
}

func (s *Store) mendItems(segment archive.Listed) error {
	name := segment.Items().Name
	return s.borrow(name, func(copies []io.ReaderAt) (err error) {
		// A copy may have frames that are sound, but belong elsewhere. So each gets a turn to come first.
		copies = append([]io.ReaderAt{salvaged{s.file(name)}}, copies...)
		for first := range copies {
			err = s.replaceFile(name, func(draft archive.File) error {
				return segment.MendItems(draft, slices.Concat(copies[first:], copies[:first]))
			})
			if !errors.Is(err, archive.ErrUnmended) {
				break
			}
		}
		return err
	})
}

func (s *Store) borrow(name string, mend func(copies []io.ReaderAt) error) error {
	err := s.Borrow(name, mend)
	if err != nil && !errors.Is(err, archive.ErrUnmended) {
		return fmt.Errorf("%w: %w", errLeftDamaged, err)
	}
	return err
}

// replaceFile changes nothing unless write, which must sync, succeeds.
func (s *Store) replaceFile(name string, write func(draft archive.File) error) error {
	draft, err := os.OpenFile(s.path(transferFolder, name), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(draft), draft.Close()); err != nil {
		return err
	}
	return durable.Rename(draft.Name(), s.path(stateFolder, name))
}

// Mended reports whether Open had to mend the disk.
func (s *Store) Mended() bool { return s.mended }

// Lend returns a segment's items as they are, checked or not, or a part of the log. The disk in that folder need not be open.
func Lend(dir, name string) io.ReaderAt {
	var first, last uint64
	if _, err := fmt.Sscanf(name, runsPattern, &first, &last); err == nil {
		return bytes.NewReader(lendRuns(filepath.Join(dir, logFolder), first, last))
	}
	files := map[string]*io.SectionReader{}
	listed, _ := os.ReadDir(filepath.Join(dir, stateFolder)) // What can't be read is not lent.
	for _, entry := range listed {
		if info, err := entry.Info(); err == nil {
			file := closedFile{vfs.Default, filepath.Join(dir, stateFolder, entry.Name())}
			files[entry.Name()] = io.NewSectionReader(salvaged{file}, 0, info.Size())
		}
	}
	return archive.Lend(name, files)
}

func (s *Store) file(name string) closedFile { return closedFile{s.fs, s.path(stateFolder, name)} }

// A closedFile is opened for each read.
type closedFile struct {
	fs   vfs.FS
	path string
}

func (f closedFile) ReadAt(into []byte, at int64) (int, error) {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(into, at)
}
