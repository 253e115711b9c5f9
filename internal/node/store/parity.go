package store

import (
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/sys/parity"
)

// No two replicas have the same tables, so a peer can't mend one. Each has its parity beside it.
// That is not synced, since a table is as sound without it.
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

func (p parityFS) Remove(name string) error {
	if strings.HasSuffix(name, tableSuffix) {
		if err := p.FS.Remove(name + paritySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return p.FS.Remove(name)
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
	return errors.Join(err, file.Close())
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
