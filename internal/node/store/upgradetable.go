package store

import (
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	upgradeBatchBytes = 4 << 20
	progressGap       = time.Second
)

// An upgradeTable is a migrate.Table that shows its progress, and needs little memory however large it is.
type upgradeTable struct {
	state *pebble.DB
	batch *pebble.Batch
}

func (t *upgradeTable) commit(options *pebble.WriteOptions) error {
	defer t.batch.Reset()
	return t.batch.Commit(options)
}

func (t *upgradeTable) Get(key string) ([]byte, error) {
	if err := t.commit(pebble.NoSync); err != nil {
		return nil, err
	}
	return get(t.state, []byte(key))
}

func (t *upgradeTable) Set(key string, value []byte) error {
	if t.batch.Len() > upgradeBatchBytes {
		if err := t.commit(pebble.NoSync); err != nil {
			return err
		}
	}
	if value == nil {
		return t.batch.Delete([]byte(key), nil)
	}
	return t.batch.Set([]byte(key), value, nil)
}

// Scan counts the keys first, so that its progress has an end.
func (t *upgradeTable) Scan(prefix string, visit func(key string, value []byte) error) error {
	if err := t.commit(pebble.NoSync); err != nil {
		return err
	}
	end := []byte(prefix)
	end[len(end)-1]++
	iter, err := t.state.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: end})
	if err != nil {
		return err
	}
	total := 0
	for iter.First(); iter.Valid(); iter.Next() {
		total++
	}
	shownAt := time.Now()
	for done, valid := 0, iter.Error() == nil && iter.First(); valid && err == nil; done, valid = done+1, iter.Next() {
		if time.Since(shownAt) > progressGap {
			slog.Info("converting the disk", "keys", prefix, "done", done, "of", total)
			shownAt = time.Now()
		}
		err = visit(string(iter.Key()), iter.Value())
	}
	return errors.Join(err, blame(iter.Close()))
}
