package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/setup/layout"
)

// read gives take those of a cell's objects in their order, and fetches a few ahead.
func (v Vault) read(ctx context.Context, cell string, objects []Object, take func(Object, dump.Piece) error) error {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type fetched struct {
		data []byte
		err  error
	}
	var ahead []chan fetched
	for i, object := range objects {
		for len(ahead) < min(i+atOnce, len(objects)) {
			next, done := objects[len(ahead)], make(chan fetched, 1)
			ahead = append(ahead, done)
			fetching.Go(func() {
				data, err := v.get(ctx, cell, next.Name)
				if errors.Is(err, ErrWrongKey) || err == nil && !bytes.Equal(dump.SumOf(data), next.Sum) { // The key has opened the manifest.
					err = fmt.Errorf("%w: %s/%s is not as it was written", ErrDamaged, cell, next.Name)
				}
				done <- fetched{data, errors.Join(err, ctx.Err())}
			})
		}
		got := <-ahead[i]
		if got.err != nil {
			return got.err
		}
		if err := take(object, dump.Piece{Kind: object.Kind, Slots: object.Slots, Sum: object.Sum, Data: got.data}); err != nil {
			return err
		}
	}
	return nil
}

// LatestFiles returns the deployment's, as they were at the latest backup of any of those cells.
// If only one cell is to be restored, it does without the others' backups that are lost.
func (r Restore) LatestFiles(ctx context.Context, cells []string) (layout.Files, error) {
	var rows []byte
	var latestMS int64
	for _, cell := range cells {
		err := r.withNewest(ctx, cell, func(m *Manifest) error {
			return r.read(ctx, cell, m.objectsOf(configKind), func(_ Object, piece dump.Piece) error {
				if m.AtMS >= latestMS {
					rows, latestMS = piece.Data, m.AtMS
				}
				return nil
			})
		})
		if unwanted := cell != r.Cell && slices.Contains(cells, r.Cell); unwanted && isLost(err) {
			r.Say("cell %s: passed over, though it may have had a later configuration: %v", cell, err)
		} else if err != nil {
			return nil, fmt.Errorf("cell %s: %w", cell, err)
		}
	}
	files := layout.Files{}
	return files, dump.EachRow(rows, func(path, text []byte) error {
		files[string(path)] = text
		return nil
	})
}

// withNewest calls use with the cell's newest manifest, and again with a later one if that has pruned it meanwhile.
func (v Vault) withNewest(ctx context.Context, cell string, use func(*Manifest) error) (failed error) {
	for tried := ""; ; {
		m, err := v.Newest(ctx, cell)
		if err != nil {
			return err
		}
		if m.Name == tried {
			return failed
		}
		if tried, failed = m.Name, use(m); !errors.Is(failed, ErrPartial) {
			return failed
		}
	}
}

// Verified is what Verify has found.
type Verified struct {
	// Whole begins with the newest backup, or is empty if that is not whole.
	Whole []*Manifest
	// Partial has what is wrong with those that a backup has already reported.
	Partial []error
}

// Verify reads back all of the cell's backups, and judges each by itself.
func (v Vault) Verify(ctx context.Context, cell string) (found Verified, err error) {
	sound := map[string]bool{}
	err = v.withNewest(ctx, cell, func(newest *Manifest) (failed error) {
		found = Verified{}
		if err := v.readBack(ctx, newest, sound); err != nil {
			return err
		}
		found.Whole = []*Manifest{newest}
		for _, name := range newest.Others {
			other, err := v.Manifest(ctx, cell, name)
			if err == nil {
				err = v.readBack(ctx, other, sound)
			}
			switch {
			case err == nil:
				found.Whole = append(found.Whole, other)
			case errors.Is(err, ErrPartial) && slices.Contains(newest.Partial, name):
				found.Partial = append(found.Partial, leftBehind(cell, name, err))
			default:
				failed = errors.Join(failed, leftBehind(cell, name, err))
			}
		}
		return failed
	})
	return found, err
}

// readBack passes over the objects that are known to be sound, and adds to those.
func (v Vault) readBack(ctx context.Context, m *Manifest, sound map[string]bool) error {
	unread := slices.DeleteFunc(slices.Clone(m.Objects), func(object Object) bool { return sound[object.Name] })
	return v.read(ctx, m.Cell, unread, func(object Object, piece dump.Piece) error {
		if sound[object.Name] = decodes(piece); !sound[object.Name] {
			return fmt.Errorf("%w: %s/%s can't be decoded", ErrDamaged, m.Cell, object.Name)
		}
		return nil
	})
}

// leftBehind explains the fault of a backup that no later one can mend.
func leftBehind(cell, name string, fault error) error {
	if !isLost(fault) {
		return fault
	}
	return fmt.Errorf("backup %s is of a history that the cell has left, and %w. Put that back from a copy, or give the backup up by deleting %s/%s",
		name, fault, cell, name+manifestSuffix)
}

func decodes(piece dump.Piece) bool {
	switch piece.Kind {
	case dump.Checkpoint:
		return new(wire.Checkpoint).UnmarshalVT(piece.Data) == nil
	case dump.Table, configKind:
		return dump.EachRow(piece.Data, func(_, _ []byte) error { return nil }) == nil
	}
	slot := piece.Slots.After
	err := dump.EachItem(piece.Data, func(archive.Item) error {
		slot++
		return nil
	})
	return err == nil && slot == piece.Slots.Through
}
