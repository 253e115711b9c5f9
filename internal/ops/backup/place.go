package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/sys/bucket"
)

// A volume that is not mounted looks like a place that has never been used. So the deployment's
// folder has a note of each place that has had a cell's backup, and such a place must not be empty.

// ErrEmptied refuses a place whose backups are gone.
var ErrEmptied = errors.New("the place has had backups, and has none now")

// A Place remembers which cells have been backed up to one URL. It must not be copied.
type Place struct {
	Dir, URL string
	// used has their names, in case the folder is only to be read.
	used sync.Map
}

func notesDir(dir string) string { return filepath.Join(dir, "backed-up") }

func (p *Place) noteOf(cell string) string {
	return filepath.Join(notesDir(p.Dir), fmt.Sprintf("%s-%016x", cell, xxhash.Sum64String(strings.TrimRight(p.URL, "/"))))
}

func (p *Place) hasHad(cell string) bool {
	_, used := p.used.Load(cell)
	_, err := os.Stat(p.noteOf(cell))
	return used || err == nil
}

func (p *Place) check(ctx context.Context, in bucket.Bucket, cell string) error {
	if !p.hasHad(cell) {
		return nil
	}
	objects, err := in.List(ctx, cell)
	// Pieces alone are what is left of a backup whose volume went away under it.
	if err != nil || listing(objects).last(configSuffix) != "" || listing(objects).last(manifestSuffix) != "" {
		return err
	}
	return fmt.Errorf("%w, so its volume may not be mounted. To begin anew at %s, delete %s and start this command again", ErrEmptied, p.URL, p.noteOf(cell))
}

// guard returns the bucket through which a cell's backup is to be written.
func (p *Place) guard(in bucket.Bucket, cell string) bucket.Bucket {
	if p.hasHad(cell) {
		return bucket.Existing(in)
	}
	return in
}

// note fails only the first time.
func (p *Place) note(cell string) error {
	known, path := p.hasHad(cell), p.noteOf(cell)
	if p.used.Store(cell, nil); known {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(p.URL+"\n"), 0o644)
}
