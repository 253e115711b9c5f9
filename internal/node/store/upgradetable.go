package store

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"larchfield.example/unidose/internal/core/wire"
)

const (
	upgradeBatchBytes = 4 << 20
	progressGap       = time.Second
)

// An upgradeTable is a migrate.Table that shows its progress, and needs little memory however large it is.
type upgradeTable struct {
	state *pebble.DB
	batch *pebble.Batch
	// records and loader are only for a format that has no archive.
	records *oldRecords
	*loader
	dropped []string
	shownAt time.Time
}

func (t *upgradeTable) show(what string, done, total uint64) {
	if done%1024 == 0 && time.Since(t.shownAt) > progressGap {
		slog.Info("converting the disk", "part", what, "done", done, "of", total)
		t.shownAt = time.Now()
	}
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
	iter, err := t.state.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: endOf(prefix)})
	if err != nil {
		return err
	}
	what, total := "keys "+prefix, uint64(0)
	for iter.First(); iter.Valid(); iter.Next() {
		total++
	}
	for done, valid := uint64(0), iter.Error() == nil && iter.First(); valid && err == nil; done, valid = done+1, iter.Next() {
		t.show(what, done, total)
		err = visit(string(iter.Key()), iter.Value())
	}
	return errors.Join(err, blame(iter.Close()))
}

func (t *upgradeTable) ScanRecords(visit func(slot uint64, record []byte) error) error {
	slots := t.records.slots
	return t.records.scan(func(slot uint64, record []byte) error {
		t.show("records", slot-slots.Expired, slots.Last-slots.Expired)
		return visit(slot, record)
	})
}

func (t *upgradeTable) Drop(prefixes ...string) { t.dropped = append(t.dropped, prefixes...) }

func (t *upgradeTable) setCheckpoint(checkpoint *wire.Checkpoint) error {
	encoded, err := encodeCheckpoint(checkpoint)
	return errors.Join(err, t.Set(string(checkpointKey), encoded))
}

// commitInPlace ends a conversion that keeps its state.
func (t *upgradeTable) commitInPlace() (err error) {
	for _, prefix := range t.dropped {
		err = errors.Join(err, t.batch.DeleteRange([]byte(prefix), endOf(prefix), nil))
	}
	return errors.Join(err, t.commit(pebble.Sync))
}

// copyTo leaves out the keys that were dropped. They are nearly all, so this is far quicker than to delete them.
func (t *upgradeTable) copyTo(state *pebble.DB) error {
	if err := t.commit(pebble.NoSync); err != nil {
		return err
	}
	iter, err := t.state.NewIter(nil)
	if err != nil {
		return err
	}
	to := &upgradeTable{state: state, batch: state.NewBatch()}
	defer to.batch.Close()
	for iter.First(); iter.Valid() && err == nil; {
		key := string(iter.Key())
		if i := slices.IndexFunc(t.dropped, func(prefix string) bool { return strings.HasPrefix(key, prefix) }); i >= 0 {
			iter.SeekGE(endOf(t.dropped[i]))
			continue
		}
		err = to.Set(key, append([]byte{}, iter.Value()...))
		iter.Next()
	}
	return errors.Join(err, blame(iter.Close()), to.commit(pebble.Sync))
}

// endOf returns the first key after all that have the prefix.
func endOf(prefix string) []byte {
	end := []byte(prefix)
	end[len(end)-1]++
	return end
}
