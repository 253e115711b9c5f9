package backup

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/sys/bucket"
)

// A store may list an object that it will not give: it has archived it, lost the key to it, or spoiled it.
// So each backup reads back a sample of the pieces that it goes on from, and all of them if one of those fails.

// sampleSize pieces are spread over all ages, since a store's rules go by age.
const sampleSize = 8

// reusable returns those of the newest backup's pieces that need not be sent again.
func (t *taking) reusable(ctx context.Context, objects listing) ([]Object, error) {
	pieces := slices.DeleteFunc(slices.Clone(t.earlier[0].Objects), func(object Object) bool {
		return object.Kind == configKind || object.Kind == dump.Checkpoint
	})
	if i := slices.IndexFunc(pieces, func(piece Object) bool { return objects[piece.Name] == bucket.Archived }); i >= 0 {
		t.losses = append(t.losses, fmt.Errorf("%s/%s: %w, so this backup sends all such pieces again: %s", t.Cell, pieces[i].Name, bucket.ErrArchived, archivingAdvice))
	}
	pieces = slices.DeleteFunc(pieces, objects.lacks)
	sample := sampleOf(pieces, numberOf(t.Name))
	if sound, err := t.readable(ctx, sample); err != nil || len(sound) == len(sample) {
		return pieces, err
	}
	sound, err := t.readable(ctx, pieces)
	if lost := len(pieces) - len(sound); lost > 0 {
		t.losses = append(t.losses, fmt.Errorf("the store did not give back %d pieces of backup %s, so this one sends them again: check the store, and %s", lost, t.earlier[0].Name, archivingAdvice))
	}
	return sound, err
}

const archivingAdvice = "take the place out of any rule that archives objects"

// sampleOf takes other pieces in each round, until it has taken them all.
func sampleOf(pieces []Object, round int) (sample []Object) {
	stride := max(1, (len(pieces)+sampleSize-1)/sampleSize)
	for i := round % stride; i < len(pieces); i += stride {
		sample = append(sample, pieces[i])
	}
	return sample
}

// readable returns the pieces that read back as they were written. It fails if the store is away.
func (t *taking) readable(ctx context.Context, pieces []Object) (sound []Object, err error) {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(atOnce)
	given := make([]bool, len(pieces))
	for i, piece := range pieces {
		reading.Go(func() (err error) {
			if given[i] = t.has(ctx, piece.Name, piece.Sum); !given[i] {
				_, err = t.get(ctx, t.Cell, t.Name+configSuffix) // It has just been written.
			}
			return err
		})
	}
	err = reading.Wait()
	for i, piece := range pieces {
		if given[i] {
			sound = append(sound, piece)
		}
	}
	return sound, err
}
