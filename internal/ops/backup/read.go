package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/setup/layout"
)

// read gives take those of a cell's objects in their order, and fetches a few ahead.
func (v Vault) read(ctx context.Context, cell string, objects []Object, take func(Object, dump.Piece) error) error {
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
			go func() {
				data, err := v.get(ctx, cell, next.Name)
				if errors.Is(err, ErrWrongKey) || err == nil && !bytes.Equal(dump.SumOf(data), next.Sum) { // The key has opened the manifest.
					err = fmt.Errorf("%w: %s/%s is not as it was written", ErrDamaged, cell, next.Name)
				}
				done <- fetched{data, errors.Join(err, ctx.Err())}
			}()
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
func (v Vault) LatestFiles(ctx context.Context, cells []string) (layout.Files, error) {
	var rows []byte
	var latestMS int64
	for _, cell := range cells {
		if err := v.withNewest(ctx, cell, func(m *Manifest) error {
			return v.read(ctx, cell, m.objectsOf(configKind), func(_ Object, piece dump.Piece) error {
				if m.AtMS >= latestMS {
					rows, latestMS = piece.Data, m.AtMS
				}
				return nil
			})
		}); err != nil {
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

// Verify reads back all of the cell's backups, and returns them, the newest first.
func (v Vault) Verify(ctx context.Context, cell string) (whole []*Manifest, err error) {
	sound := map[string]bool{}
	err = v.withNewest(ctx, cell, func(newest *Manifest) error {
		whole = []*Manifest{newest}
		for _, name := range newest.Others {
			other, err := v.Manifest(ctx, cell, name)
			if err != nil {
				return err
			}
			whole = append(whole, other)
		}
		for _, m := range whole {
			unread := slices.DeleteFunc(slices.Clone(m.Objects), func(object Object) bool { return sound[object.Name] })
			if err := v.read(ctx, cell, unread, func(object Object, piece dump.Piece) error {
				if sound[object.Name] = decodes(piece); !sound[object.Name] {
					return fmt.Errorf("%w: %s/%s can't be decoded", ErrDamaged, cell, object.Name)
				}
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
	return whole, err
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
