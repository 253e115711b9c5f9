package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/sys/bucket"
)

const (
	configSuffix   = ".config"
	manifestSuffix = ".manifest"
	// configKind is that of the object with the deployment's files, which are rows.
	configKind dump.Kind = "config"
)

// A Manifest is one whole backup of one cell.
type Manifest struct {
	Name string `json:"name"`
	dump.Head
	// Objects has each log's in the order of their slots.
	Objects []Object `json:"objects"`
	// Others names the last backups of the histories that the cell has left behind, as in a restore.
	Others []string `json:"others"`
	// Partial names those of them that were known to lack an object. Nothing can mend those but a copy of it.
	Partial []string `json:"partial,omitempty"`
}

// An Object holds one piece.
type Object struct {
	Name  string     `json:"name"`
	Kind  dump.Kind  `json:"kind"`
	Slots dump.Slots `json:"slots,omitzero"`
	Sum   []byte     `json:"sum"`
	// Bytes is its size in the bucket.
	Bytes int64 `json:"bytes"`
}

func (m *Manifest) String() string {
	var bytes int64
	for _, object := range m.Objects {
		bytes += object.Bytes
	}
	records := m.Logs[dump.Records]
	return fmt.Sprintf("backup %s of %s, with %d records up to position %d in %s",
		m.Name, time.UnixMilli(m.AtMS).UTC().Format(time.RFC3339), records.Through-records.After, m.Position, megabytes(bytes))
}

func megabytes(bytes int64) string { return fmt.Sprintf("%.2f MB", float64(bytes)/1e6) }

func (m *Manifest) objectsOf(kind dump.Kind) []Object {
	return slices.DeleteFunc(slices.Clone(m.Objects), func(object Object) bool { return object.Kind != kind })
}

// check fails unless the objects make up the whole dump.
func (m *Manifest) check() error {
	if len(m.objectsOf(dump.Checkpoint)) != 1 || len(m.objectsOf(configKind)) != 1 {
		return fmt.Errorf("%w: it lacks its checkpoint or its configuration", ErrPartial)
	}
	for kind := range dump.Logs {
		reached := m.Logs[kind].After
		for i, object := range m.objectsOf(kind) {
			if i == 0 {
				reached = min(reached, object.Slots.After) // Some of it may have expired.
			}
			if object.Slots.After != reached {
				return fmt.Errorf("%w: its %s break off at slot %d", ErrPartial, kind, reached)
			}
			reached = object.Slots.Through
		}
		if reached != m.Logs[kind].Through {
			return fmt.Errorf("%w: its %s end at slot %d", ErrPartial, kind, reached)
		}
	}
	return nil
}

// A listing has the size of each object in a cell's folder.
type listing map[string]int64

var backupName = regexp.MustCompile(`^\d{10}-[0-9a-f]{8}\b`)

// writerOf returns the name of the backup that wrote the object, or "" if it is not ours.
func writerOf(object string) string { return backupName.FindString(object) }

// last returns the name of the last backup that has written an object with that suffix, or "".
func (l listing) last(suffix string) (name string) {
	for object := range l {
		if object > name && strings.HasSuffix(object, suffix) {
			name = max(name, writerOf(object))
		}
	}
	return name
}

func (l listing) lacks(object Object) bool { return l[object.Name] != object.Bytes }

// holds fails unless it has all of the backup's objects.
func (l listing) holds(m *Manifest) error {
	if i := slices.IndexFunc(m.Objects, l.lacks); i >= 0 {
		return fmt.Errorf("%w: %s/%s is missing or archived, or has another size", ErrPartial, m.Cell, m.Objects[i].Name)
	}
	return nil
}

// finished names the backups that have a manifest, the newest first.
func (l listing) finished() (names []string) {
	for _, object := range slices.Backward(slices.Sorted(maps.Keys(l))) {
		if name := writerOf(object); name != "" && object == name+manifestSuffix {
			names = append(names, name)
		}
	}
	return names
}

func (l listing) nextName() string {
	return fmt.Sprintf("%010d-%08x", numberOf(l.last(""))+1, rand.Uint32())
}

// numberOf counts the backups up to the one with that name.
func numberOf(name string) int {
	digits, _, _ := strings.Cut(name, "-")
	number, _ := strconv.Atoi(digits) // An empty folder has none.
	return number
}

// Cells returns the names of those that have a backup in the bucket.
func Cells(ctx context.Context, in bucket.Bucket) (cells []string, err error) {
	folders, err := in.List(ctx, "")
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		if !cellName.MatchString(name) {
			continue
		}
		objects, err := in.List(ctx, name)
		if err != nil {
			return nil, err
		}
		if listing(objects).last(manifestSuffix) != "" {
			cells = append(cells, name)
		}
	}
	return cells, err
}

var cellName = regexp.MustCompile(`^[a-z0-9-]+$`)

// Manifest returns that of the cell's backup with that name.
func (v Vault) Manifest(ctx context.Context, cell, name string) (*Manifest, error) {
	text, err := v.get(ctx, cell, name+manifestSuffix)
	if errors.Is(err, ErrWrongKey) {
		if _, unopened := v.get(ctx, cell, name+configSuffix); unopened == nil {
			err = fmt.Errorf("%w: %s/%s is not as it was written", ErrDamaged, cell, name+manifestSuffix)
		}
	}
	if err != nil {
		return nil, err
	}
	m := &Manifest{}
	if json.Unmarshal(text, m) != nil || m.Name != name || m.Cell != cell {
		return nil, fmt.Errorf("%w: %s/%s has been replaced by another file", ErrDamaged, cell, name+manifestSuffix)
	}
	return m, m.check()
}

// Newest returns the manifest of the cell's newest backup.
func (v Vault) Newest(ctx context.Context, cell string) (*Manifest, error) {
	m, _, err := v.look(ctx, cell)
	return m, err
}

// look returns the listing even if the newest manifest can't be read.
func (v Vault) look(ctx context.Context, cell string) (*Manifest, listing, error) {
	for tried := ""; ; {
		objects, err := v.Bucket.List(ctx, cell)
		name := listing(objects).last(manifestSuffix)
		switch {
		case err != nil:
			return nil, nil, err
		case listing(objects).last("") == "":
			return nil, objects, ErrNone
		case name == "":
			return nil, objects, fmt.Errorf("%w: it has no manifest, so it was never finished or was not copied whole", ErrPartial)
		}
		m, err := v.Manifest(ctx, cell, name)
		if !errors.Is(err, ErrPartial) || name == tried {
			return m, objects, err
		}
		tried = name // A later backup may just have pruned it.
	}
}
