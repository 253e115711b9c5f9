package bucket

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"larchfield.example/unidose/internal/sys/durable"
)

// Folder is the Bucket at a path. A Put that is interrupted leaves a file whose name begins with the object's.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Put implements Bucket.
func (f Folder) Put(_ context.Context, name string, contents []byte) error {
	if err := makeFolder(filepath.Dir(f.path(name))); err != nil {
		return err
	}
	return durable.Replace(f.path(name), bytes.NewReader(contents))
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
func (f Folder) List(_ context.Context, folder string) (map[string]int64, error) {
	files, err := os.ReadDir(f.path(folder))
	sizes := make(map[string]int64, len(files))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			sizes[file.Name()] = info.Size()
		} else if unlessAbsent(err) != nil {
			return nil, err
		}
	}
	return sizes, unlessAbsent(err)
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
