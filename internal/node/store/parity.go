package store

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/sys/parity"
)

// No two replicas have the same tables, so a peer can't mend one. Each has its parity beside it.
const paritySuffix = ".parity"

// parityFS keeps that file for each table that Pebble writes.
type parityFS struct{ vfs.FS }

func (p parityFS) Unwrap() vfs.FS { return p.FS }

func (p parityFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	return newTable{file, p, name}, nil
}

// Remove takes a table before its parity. A renewal that writes the parity later than that then finds the table gone.
func (p parityFS) Remove(name string) error {
	if err := p.FS.Remove(name); err != nil || !strings.HasSuffix(name, tableSuffix) {
		return err
	}
	return p.dropStrayParity(name)
}

// dropStrayParity deletes the table's parity if the table has gone.
func (p parityFS) dropStrayParity(table string) error {
	if _, err := p.Stat(table); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := p.FS.Remove(table + paritySuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (p parityFS) protect(path string) error {
	table, err := p.Open(path)
	if err != nil {
		return err
	}
	defer table.Close()
	var sum parity.Writer
	if _, err := io.Copy(&sum, table); err != nil {
		return err
	}
	file, err := p.Create(path+paritySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(sum.Parity())
	return errors.Join(err, file.Sync(), file.Close())
}

// renewParities writes each that is missing or damaged, if its table is sound. It deletes each that a crash left with no table.
func (s *Store) renewParities() error {
	names, err := s.fs.List(s.path(stateFolder))
	for _, name := range names {
		switch table, isParity := strings.CutSuffix(s.path(stateFolder, name), paritySuffix); {
		case isParity:
			err = errors.Join(err, parityFS{s.fs}.dropStrayParity(table))
		case strings.HasSuffix(table, tableSuffix):
			err = errors.Join(err, s.renewParity(table))
		}
	}
	return err
}

func (s *Store) renewParity(table string) error {
	if kept, _ := os.ReadFile(table + paritySuffix); parity.IsWhole(kept) || s.checkTable(table) != nil {
		return nil
	}
	err := parityFS{s.fs}.protect(table)
	if _, gone := s.fs.Stat(table); errors.Is(gone, fs.ErrNotExist) { // It was compacted meanwhile.
		return os.RemoveAll(table + paritySuffix)
	}
	return err
}

// tendParities never stops a replica, since a table is as sound without its parity.
func (s *Store) tendParities() {
	if err := s.renewParities(); err != nil {
		slog.Warn("could not write a table's parity again, so a bad block there could not be mended", "error", err)
	}
}

type newTable struct {
	vfs.File
	fs   parityFS
	path string
}

func (t newTable) Close() error {
	if err := t.File.Close(); err != nil {
		return err
	}
	return t.fs.protect(t.path)
}
