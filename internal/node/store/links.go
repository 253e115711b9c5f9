package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Links show that the state has the writes of every checkpoint, and not only of the
// latest. Pebble takes damage at the end of its manifest for a torn write, forgets
// the table that was named there, and replays the newer WAL as if all were well.
//
// So each checkpoint adds a link and deletes the one before, and the first also adds
// link zero. If a run of checkpoints is lost, an old link stays or zero is missing.
const linkPrefix = "\x00link"

func linkKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte(linkPrefix), index) }

// link joins a checkpoint to the one before it, or to zero if it is the first.
func link(batch *pebble.Batch, previous, index uint64) error {
	if previous == 0 {
		return errors.Join(batch.Set(linkKey(0), nil, nil), batch.Set(linkKey(index), nil, nil))
	}
	return errors.Join(batch.Delete(linkKey(previous), nil), batch.Set(linkKey(index), nil, nil))
}

func checkLinks(state *pebble.DB, index uint64) error {
	iter, err := state.NewIter(&pebble.IterOptions{LowerBound: linkKey(0), UpperBound: []byte(linkPrefix + "\xff")})
	if err != nil {
		return err
	}
	var links []string
	for iter.First(); iter.Valid(); iter.Next() {
		links = append(links, string(iter.Key()))
	}
	if err := iter.Close(); err != nil {
		return err
	}
	if !slices.Equal(links, []string{string(linkKey(0)), string(linkKey(index))}) {
		return fmt.Errorf("writes are missing from under the checkpoint at entry %d", index)
	}
	return nil
}
