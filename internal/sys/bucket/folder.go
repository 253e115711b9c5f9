package bucket

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"larchfield.example/unidose/internal/sys/durable"
)

// Folder is the Bucket at a path. A Put that is interrupted leaves a file whose name begins with the object's.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Put implements Bucket.
func (f Folder) Put(ctx context.Context, name string, contents []byte) error {
	if err := makeFolder(filepath.Dir(f.path(name))); err != nil {
		return err
	}
	return existing{f}.Put(ctx, name, contents)
}

// Existing returns a bucket that makes no folder, and so writes nothing under the mount point of a volume that has gone.
func Existing(b Bucket) Bucket {
	if folder, isFolder := b.(Folder); isFolder {
		return existing{folder}
	}
	return b
}

type existing struct{ Folder }

func (e existing) Put(_ context.Context, name string, contents []byte) error {
	return durable.Replace(e.path(name), bytes.NewReader(contents))
}

// makeFolder is os.MkdirAll, and lasts through a power cut.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(path, 0o700), durable.SyncFolder(filepath.Dir(path)))
}

// Get implements Bucket.
func (f Folder) Get(_ context.Context, name string) ([]byte, error) { return os.ReadFile(f.path(name)) }

// Delete implements Bucket.
func (f Folder) Delete(_ context.Context, name string) error {
	return unlessAbsent(os.Remove(f.path(name)))
}

// List implements Bucket.
func (f Folder) List(ctx context.Context, folder string) (map[string]int64, error) {
	for ctx.Err() == nil {
		files, err := os.ReadDir(f.path(folder))
		if unlessAbsent(err) != nil {
			return nil, err
		}
		if folder == "" {
			files = slices.DeleteFunc(files, func(file fs.DirEntry) bool { return file.Type().IsRegular() })
		}
		// What has replaced a file that is gone may have come too late to be read.
		if sizes, err := sizesOf(files); !errors.Is(err, fs.ErrNotExist) {
			return sizes, err
		}
	}
	return nil, ctx.Err()
}

func sizesOf(files []fs.DirEntry) (map[string]int64, error) {
	sizes := make(map[string]int64, len(files))
	for _, file := range files {
		info, err := file.Info()
		if err != nil {
			return nil, err
		}
		sizes[file.Name()] = info.Size()
	}
	return sizes, nil
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
